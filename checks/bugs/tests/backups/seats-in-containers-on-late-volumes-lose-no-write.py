"""Each start binds the host's volume into the node's own file system, as a container does. Two hosts are rebooted in turn, and their
volumes are not mounted. The third node goes down, files are imported, the volumes are mounted, and all nodes start.
Wrong: acknowledged files are gone. Right: the nodes refuse to start or to write, or the files are there.
CONTROL=1 mounts the volumes in time."""

from storelab import *


def mount(*args):
    subprocess.run(["mount", *args], check=True)
    atexit.register(subprocess.run, ["umount", "-lq", args[-1]])


class Contained(Cluster):
    def __init__(self):
        super().__init__(start=False)
        for node in self.names:
            small_file_system(ROOT / f"host-{node}", "256m"), small_file_system(ROOT / f"volume-{node}", "256m")
            os.mkdir(self.on_host(node), 0o700), os.mkdir(self.data(node), 0o700)
            self.mount_volume(node)

    def on_host(self, node):
        return ROOT / f"host-{node}/ogv"

    def mount_volume(self, node):
        mount("--bind", ROOT / f"volume-{node}", self.on_host(node))

    def start(self, *nodes):
        for node in nodes:
            subprocess.run(["umount", "-q", self.data(node)], check=False)
            mount("--bind", self.on_host(node), self.data(node))
        super().start(*nodes)


c, late = Contained(), ("east-1", "west-1")
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ogv.connect(c.url()).land(ogv.create("first", "text\n"), message="Start")
(Path(c.data("east-1")).parent / "volume.toml").exists() or print("the folder has no note of its volume")
for node in late:
    c.kill(node)
    CONTROL or subprocess.run(["umount", c.on_host(node)], check=True)
    c.start(node)
    until(lambda: c.process[node].poll() or c.wait_ready(seconds=1), 40) or verdict(True, "it does not serve")
    c.process[node].poll() and verdict(True, "it refuses to start")
time.sleep(2)
alarms, saved = c.alarms(), []
c.kill("north-1")
for name in map(str, range(16)):
    put(f"files-{name}/{name}", "text\n")
    if execute("import", f"files-{name}", "--url", c.url(), "--timeout", "5").returncode:
        break
    saved.append(name)
c.kill(*c.names)
CONTROL or [c.mount_volume(node) for node in late]
c.start(*c.names)
until(lambda: c.wait_ready(seconds=1) or c.alarms(), 40) or unset("no start on the volumes")
has = lambda path: execute("cat", path, "--url", c.url(), "--timeout", "2").returncode == 0
until(lambda: all(map(has, ["first", *saved])), 15)
gone = [name for name in saved if not has(name)]
verdict(not gone, f"{len(gone)} of {len(saved)} acknowledged files are gone; alarms before: {alarms}; after: {c.alarms()}")
