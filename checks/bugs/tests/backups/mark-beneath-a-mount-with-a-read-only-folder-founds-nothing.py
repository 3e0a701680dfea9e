"""The nodes' folders are read-only. An admin runs `--new-disk` before the volumes are mounted, and again on them. Later all seats start
before their volumes, and a file is imported. Then the volumes are mounted.
Wrong: the file was acknowledged, and is gone. Right: the mark is refused, or the file is there or was not acknowledged.
CONTROL=1: the folders can be written."""

from storelab import *

c = Cluster(start=False)
folder = lambda node: f"{c.dir}/nodes/{node}"
mount = lambda *args: subprocess.run(["mount", "--bind", *args], check=True)
mount_volumes = lambda: [mount(ROOT / f"{node}-volume", c.data(node)) for node in c.names]

for node in c.names:
    for empty in c.data(node), ROOT / f"{node}-volume", ROOT / f"{node}-under":
        os.mkdir(empty, 0o700)
    put(f"{folder(node)}/node.log", ""), put(f"{node}.log", "")
    mount("-o", "rw" if CONTROL else "ro", folder(node), folder(node))
    atexit.register(subprocess.run, ["umount", "-l", folder(node)])
    mount(ROOT / f"{node}.log", f"{folder(node)}/node.log"), mount(ROOT / f"{node}-under", c.data(node))
    if execute("node", folder(node), "--new-disk").returncode:
        verdict(not CONTROL, "the mark was refused")
mount_volumes()
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
ogv.connect(c.url()).land(ogv.create("first", "text\n"), message="Start")

c.kill(*c.names)
subprocess.run(["umount", *map(c.data, c.names)], check=True)
c.start(*c.names)
is_settled = lambda it: c.process[it].poll() or c.health(it) == "ready" or c.metrics(it).get("alarms")
until(lambda: all(map(is_settled, c.names)), 40) or unset("no start")
put("files/second", "text\n")
is_acknowledged = execute("import", "files", "--url", c.url(), "--timeout", "5").returncode == 0

c.kill(*c.names), mount_volumes(), c.start(*c.names)
c.wait_ready() or unset("no start on the volumes")
files = [it["path"] for it in cli("ls", "--url", c.url())["files"]]
verdict("second" in files or not is_acknowledged, f"acknowledged: {is_acknowledged}; the tree has {files}; alarms: {c.alarms()}")
