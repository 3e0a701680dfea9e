"""A throw-away cluster."""

from lab import *

CLUSTER, NODES = ROOT / "cluster", []


def run(*args, cwd=None):
    """The exit status, the JSON answer and what went to standard error."""
    done = subprocess.run(
        [OGV, "--json", *map(str, args)], capture_output=True, text=True, cwd=cwd, timeout=120
    )
    return done.returncode, json.loads(done.stdout or "null"), done.stderr


def cli(*args, cwd=None):
    status, answer, errors = run(*args, cwd=cwd)
    assert status == 0, (args, answer, errors)
    return answer


def up(*options):
    """Starts the cluster, or those of its nodes that are not running. Gives the URLs of each region."""
    if not NODES:
        atexit.register(run, "cluster", "down", CLUSTER)
        options = ("--name", "admin", *options)
    NODES[:] = cli("cluster", "up", CLUSTER, *options)["nodes"]
    return {n["region"]: ",".join(m["url"] for m in NODES if m["region"] == n["region"]) for n in NODES}


def send(number, *names):
    """Signals the nodes whose names start so, or all."""
    for node in NODES:
        if node["name"].startswith(names or ""):
            os.kill(node["pid"], number)


def agent(name, url, **options):
    cli("key", "new", ROOT / name, "--name", name, "--agent", "--url", url)
    return ogv.connect(url, key=ROOT / name, **options)


def git(repo, *args):
    command = ["git", "-C", repo, "-c", "user.name=Gil", "-c", "user.email=gil@example.org", *args]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()
