"""Throw-away nodes, each a process of its own."""

import resource
import socket
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from lab import *
from signing import Caller, target

CLUSTER = ROOT / "cluster"

run = execute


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
    hosts = [
        (f"{region}-{n + 1}", *free_ports(2))
        for n in range(max(regions.values()))
        for region in regions
        if n < regions[region]
    ]
    pin = cluster_plan(CLUSTER, hosts, *options)
    call_disks_new(*planned_folders(CLUSTER))
    return [Node(name, f"https://{pin}@127.0.0.1:{port}", port, monitor) for name, port, monitor in hosts]


def status():
    return health(CLUSTER)


def ready(seconds=30):
    return becomes_ready(CLUSTER, seconds)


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


def hot_conflict(later):
    """The file `hot` gets 3,000 held appends by the key `late`, and then so many that land."""
    repo = ogv.connect()
    repo.land(ogv.create("hot", "start\n"), message="Add")
    stale = repo.read("hot")
    repo.land(stale.append("first\n"), message="Append")
    time.sleep(1)
    late = agent(repo, "late")
    with ThreadPoolExecutor(8) as pool:
        assert all(
            pool.map(lambda n: late.land(stale.append(f"held {n}\n"), message="Append").held, range(3000))
        )
    for n in range(later):
        assert not repo.land(repo.read("hot", n + 1).append(f"{n}\n"), message="Append").held
    return repo
