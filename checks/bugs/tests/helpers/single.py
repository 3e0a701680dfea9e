"""Throw-away repositories."""

import socket

from lab import *
from signing import Caller, target

os.environ.update(HOME=str(ROOT), GIT_CONFIG_NOSYSTEM="1")
os.environ.setdefault("TOKIO_WORKER_THREADS", "2")
os.environ.pop("XDG_CONFIG_HOME", None)


def run(*args, cwd=None, timeout=150, **more):
    return subprocess.run(
        [OGV, *map(str, args)],
        cwd=cwd or ROOT,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        **more,
    )


def cli(*args, check=True, **more):
    done = run("--json", *args, **more)
    assert done.returncode == 0 or not check, done
    return json.loads(done.stdout or "null")


def free_ports(count):
    """From $OGV_PORTS (such as 28000-28999) if that is set."""
    first, last = map(int, os.environ.get("OGV_PORTS", "20000-29999").split("-"))
    ports, start = [], int.from_bytes(os.urandom(2))
    for step in range(last - first + 1):
        port = first + (start + step) % (last - first + 1)
        try:
            socket.create_server(("127.0.0.1", port)).close()
            ports.append(port)
        except OSError:
            continue
        if len(ports) == count:
            return ports


def start(command, **more):
    process = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, **more)
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


def serve(name="repo", *options, port=None, before=(), default=True, **more):
    """Gives the process, which has the `url`."""
    more.setdefault("stderr", open(ROOT / f"{name}.log", "a"))
    listen = f"127.0.0.1:{port or free_ports(1)[0]}"
    new = [] if (ROOT / name).exists() else ["--name", "admin"]
    process = start(
        [*before, OGV, "--json", "serve", ROOT / name, "--listen", listen, *new, *options],
        stdout=subprocess.PIPE,
        **more,
    )
    process.url = json.loads(process.stdout.readline())["url"]
    if default:
        os.environ["OGV_URL"] = process.url
    return process


def plan(regions=("east", "west", "north"), *options):
    """Plans one node in each region, and gives (folder, port, url) for each."""
    ports = free_ports(len(regions))
    (ROOT / "hosts").write_text(
        "".join(f"{it}-1 {it} 127.0.0.1:{port}\n" for it, port in zip(regions, ports))
    )
    answer = cli("cluster", "plan", ROOT / "hosts", "--out", ROOT / "cluster", "--name", "admin", *options)
    pin = json.dumps(answer).split("https://")[1].split("@")[0]
    return [
        (ROOT / "cluster/nodes" / f"{it}-1", port, f"https://{pin}@127.0.0.1:{port}")
        for it, port in zip(regions, ports)
    ]


def node(folder, *options, **more):
    log = open(ROOT / f"{folder.name}.log", "a")
    return start([OGV, "node", folder, *options], **{"stdout": log, "stderr": log, **more})


def ready():
    nodes = lambda: (cli("cluster", "status", ROOT / "cluster", check=False) or {}).get("nodes", [])
    return until(lambda: (all_ := nodes()) and all(it["health"] == "ready" for it in all_), 40)


def write(top, files):
    for path, content in files.items():
        (top / path).parent.mkdir(parents=True, exist_ok=True)
        (top / path).write_bytes(content if isinstance(content, bytes) else content.encode())


def fill(files):
    write(ROOT / "seed", files)
    cli("import", ROOT / "seed")


def clone(name, *options):
    cli("clone", os.environ["OGV_URL"], ROOT / name, *options)
    return ROOT / name


def key(name, *options):
    cli("key", "new", ROOT / f"{name}.key", "--name", name, *options)
    return ROOT / f"{name}.key"


class Http(Caller):
    def __init__(self, url, key_file=None, ca=None):
        super().__init__(url, ca or ROOT / "repo/ca.pem", key_file or ROOT / "home/key.json")

    call = Caller.ask

    def land(self, wish):
        status, draft = self.call("/v1/drafts", wish)
        if status != 200 or not draft["operations"]:
            return status, draft
        return self.call("/v1/operations", {"operations": self.signed(draft["operations"]), "outcome": True})
