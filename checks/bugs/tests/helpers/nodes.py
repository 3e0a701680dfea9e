"""Throw-away nodes, each a process of its own."""

import resource
import socket
import urllib.request

from lab import *

CLUSTER = ROOT / "cluster"
os.environ.setdefault("TOKIO_WORKER_THREADS", "2")


def cli(*args, check=True):
    done = subprocess.run([OGV, "--json", *map(str, args)], capture_output=True, text=True, timeout=100)
    assert done.returncode == 0 or not check, done
    return json.loads(done.stdout or "null")


class Node:
    def __init__(self, name, region, url, port, monitor):
        self.name, self.region, self.url, self.port, self.monitor = name, region, url, port, monitor
        self.folder, self.log, self.process = CLUSTER / "nodes" / name, ROOT / f"{name}.log", None
        atexit.register(self.kill)

    def start(self, *options, limits=()):
        def limit():
            for kind, most in dict(limits).items():
                resource.setrlimit(kind, (most, most))

        with open(self.log, "a") as log:
            command = [OGV, "node", self.folder, *map(str, options)]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, preexec_fn=limit)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def metrics(self):
        text = urllib.request.urlopen(f"http://127.0.0.1:{self.monitor}/metrics", timeout=3).read().decode()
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
    return [
        Node(name, region, f"https://{pin}@127.0.0.1:{port}", port, monitor)
        for name, region, port, monitor in rows
    ]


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
