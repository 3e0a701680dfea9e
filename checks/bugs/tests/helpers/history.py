"""A throw-away cluster."""

from lab import *
from signing import Caller, target

CLUSTER = f"{ROOT}/c"


def run(*args, **options):
    return execute("--json", *args, **options)


def up(*options):
    """Starts the nodes that are not running, and gives all by name."""
    nodes = cluster_up(CLUSTER, "--timeout", "60", *(() if os.path.exists(CLUSTER) else options or ONE))
    os.environ.setdefault("OGV_URL", nodes[0]["url"])
    return {node["name"]: node for node in nodes}


kill = kill_nodes


def agent(name, node=None):
    if not os.path.exists(f"{ROOT}/{name}.key"):
        new_key(name, "--agent")
    return ogv.connect(node["url"] if node else os.environ["OGV_URL"], key=f"{ROOT}/{name}.key")


def get(who, call, node=None, **query):
    """One signed GET of the HTTP API."""
    caller = Caller(node["url"] if node else os.environ["OGV_URL"], f"{CLUSTER}/ca.pem", f"{ROOT}/{who}.key")
    return caller.ask(target(call, query))[1]


def watched(who, since, *options, node=None):
    """The updates that `ogv watch` prints in 3 s."""
    done = run(
        "watch",
        "--after",
        since,
        "--timeout",
        "3",
        *options,
        *(["--url", node["url"]] if node else []),
        who=who,
    )
    assert done.returncode == 0, done
    return [json.loads(line) for line in done.stdout.splitlines()]
