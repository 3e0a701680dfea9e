"""A throw-away cluster."""

from lab import *

CLUSTER, NODES = ROOT / "cluster", []


def run(*args, **options):
    """The exit status, the JSON answer and what went to standard error."""
    done = execute("--json", *args, **options)
    return done.returncode, json.loads(done.stdout or "null"), done.stderr


def up(*options):
    """Starts the cluster, or those of its nodes that are not running. Gives the URLs of each region."""
    NODES[:] = cluster_up(CLUSTER, *options)
    return {n["region"]: ",".join(m["url"] for m in NODES if m["region"] == n["region"]) for n in NODES}


def send(number, *names):
    """Signals the nodes whose names start so, or all."""
    signal_nodes(number, *(node for node in NODES if node["name"].startswith(names or "")))


def agent(name, url, **options):
    cli("key", "new", ROOT / name, "--name", name, "--agent", "--url", url)
    return ogv.connect(url, key=ROOT / name, **options)
