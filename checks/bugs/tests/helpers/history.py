"""A throw-away cluster."""

from lab import *
from signing import Caller, target

CLUSTER = f"{ROOT}/c"


atexit.register(run, "cluster", "down", CLUSTER)


def run(*args, who=None, cwd=None):
    key = ["--key", f"{ROOT}/{who}.key"] if who else []
    return subprocess.run([OGV, "--json", *args, *key], capture_output=True, text=True, cwd=cwd, timeout=100)


def cli(*args, **options):
    done = run(*args, **options)
    assert done.returncode == 0, done
    return json.loads(done.stdout or "null")


def up(*options):
    """Starts the nodes that are not running, and gives all by name."""
    is_new = not os.path.exists(CLUSTER)
    first = ["--name", "admin", *(options or ("--nodes", "1", "--regions", "1"))] if is_new else []
    nodes = cli("cluster", "up", CLUSTER, "--timeout", "60", *first)["nodes"]
    os.environ.setdefault("OGV_URL", nodes[0]["url"])
    return {node["name"]: node for node in nodes}


def kill(node):
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(0.5)


def agent(name, node=None):
    if not os.path.exists(f"{ROOT}/{name}.key"):
        cli("key", "new", f"{ROOT}/{name}.key", "--name", name, "--agent")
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


def numbers(count):
    return "".join(f"<{n}>\n" for n in range(count))
