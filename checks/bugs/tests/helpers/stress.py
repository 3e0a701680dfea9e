"""Throw-away nodes, each a process of its own."""

import resource
import socket
import urllib.request

from lab import *
from signing import Caller, target

CLUSTER = ROOT / "cluster"


def run(*args, timeout=150, cwd=None):
    command = [OGV, *map(str, args)]
    return subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=timeout, cwd=cwd)


def cli(*args, check=True, **options):
    done = run("--json", *args, **options)
    assert done.returncode == 0 or not check, (args, done.returncode, done.stdout[:500], done.stderr[:500])
    return json.loads(done.stdout or "null")


class Node:
    def __init__(self, name, url, port, monitor):
        self.name, self.url, self.port, self.monitor = name, url, port, monitor
        self.folder, self.log, self.process = CLUSTER / "nodes" / name, ROOT / f"{name}.log", None
        atexit.register(self.kill)

    def start(self, *options, memory=6 << 30, limits=()):
        def limit():
            for kind, most in {resource.RLIMIT_DATA: memory, resource.RLIMIT_CORE: 0, **dict(limits)}.items():
                resource.setrlimit(kind, (most, most))

        with open(self.log, "a") as log:
            command = [OGV, "node", self.folder, *map(str, options)]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, preexec_fn=limit)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def is_up(self):
        return self.process.poll() is None

    def last_words(self):
        return [
            line[:300] for line in self.log.read_text(errors="replace").splitlines() if '"INFO"' not in line
        ][-3:]

    def peak_mib(self):
        return int(Path(f"/proc/{self.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10

    def metrics(self):
        text = urllib.request.urlopen(f"http://127.0.0.1:{self.monitor}/metrics", timeout=5).read().decode()
        return {line.split()[0][4:]: float(line.split()[1]) for line in text.splitlines() if line[0] != "#"}


def plan(regions, *options):
    """Plans a cluster with so many nodes in each region, and starts none."""
    places = [
        (f"{region}-{n + 1}", region)
        for n in range(max(regions.values()))
        for region in regions
        if n < regions[region]
    ]
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(2 * len(places))]
    ports = [it.getsockname()[1] for it in sockets]
    rows = [(*place, ports[2 * n], ports[2 * n + 1]) for n, place in enumerate(places)]
    (ROOT / "hosts").write_text("".join("{} {} 127.0.0.1:{} 127.0.0.1:{}\n".format(*row) for row in rows))
    answer = cli("cluster", "plan", ROOT / "hosts", "--out", CLUSTER, "--name", "admin", *options)
    for it in sockets:
        it.close()
    pin = json.dumps(answer).split("https://")[1].split("@")[0]
    return [Node(name, f"https://{pin}@127.0.0.1:{port}", port, monitor) for name, _, port, monitor in rows]


def status():
    return {
        node["name"]: node for node in (cli("cluster", "status", CLUSTER, check=False) or {}).get("nodes", [])
    }


def until(condition, seconds):
    end = time.time() + seconds
    while not (met := condition()) and time.time() < end:
        time.sleep(0.3)
    return met


def ready(seconds=30):
    return until(
        lambda: (nodes := status()) and all(it["health"] == "ready" for it in nodes.values()), seconds
    )


def up(regions=None, *options, **limits):
    """Starts a cluster, and makes it the default for commands and clients."""
    nodes = plan(regions or {"east": 1})
    for node in nodes:
        node.start(*options, **limits)
    assert ready()
    os.environ["OGV_URL"] = nodes[0].url
    return nodes


def agent(repo, name):
    repo.new_key(ROOT / f"{name}.key", name=name)
    return repo.with_key(ROOT / f"{name}.key")


class Http(Caller):
    def __init__(self, node, key_file, timeout=120):
        super().__init__(node.url, CLUSTER / "ca.pem", key_file)
        self.link = self.connect(timeout)

    def send(self, name, body=None, /, **query):
        self.link.close()
        self.request(self.link, target(name, query), body)

    def call(self, name, body=None, /, **query):
        self.send(name, body, **query)
        return json.load(self.link.getresponse())

    def land(self, change):
        draft = self.call("drafts", change)
        if "error" in draft:
            return draft
        return self.call("operations", {"operations": self.signed(draft["operations"]), "outcome": True})
