"""A throw-away cluster."""

from lab import *

CLUSTER = str(ROOT / "cluster")


def cli(*args, cwd=None):
    done = subprocess.run(
        [OGV, "--json", *map(str, args)], capture_output=True, text=True, cwd=cwd, timeout=90
    )
    assert done.returncode == 0, done
    return json.loads(done.stdout or "null")


def up(*options):
    """Starts a cluster, and gives the URLs of each region."""
    atexit.register(run, "cluster", "down", CLUSTER)
    nodes = cli("cluster", "up", CLUSTER, "--name", "admin", *options)["nodes"]
    return {n["region"]: ",".join(m["url"] for m in nodes if m["region"] == n["region"]) for n in nodes}


def agent(name, url, **options):
    cli("key", "new", ROOT / name, "--name", name, "--agent", "--url", url)
    return ogv.connect(url, key=ROOT / name, **options)
