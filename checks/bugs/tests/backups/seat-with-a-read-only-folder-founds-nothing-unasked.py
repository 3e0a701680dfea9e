"""The seats' folders are mounted read-only, as in a container. Ada lands a file, and all seats start before their volumes.
Wrong: they take a write, as a new cluster. Right: each waits, and says what to do. On the volumes all is
as it was, and one empty disk is filled from the others."""

from storelab import *

c = Cluster(start=False)
folder, volume = lambda node: f"{c.dir}/nodes/{node}", lambda node: ROOT / f"{node}-volume"
mount = lambda *args: subprocess.run(["mount", *args], check=True)


def mount_volumes():
    for node in c.names:
        mount("--bind", volume(node), c.data(node))


for node in c.names:
    for empty in c.data(node), volume(node), ROOT / f"{node}-under":
        os.mkdir(empty, 0o700)
    put(f"{folder(node)}/node.log", "")
    put(f"{node}.log", "")
    cli("node", folder(node), "--data", volume(node), "--new-disk")
    c.process[node] = None  # So the first start runs no `--new-disk`, which needs to write the folder.
    mount("--bind", "-o", "ro", folder(node), folder(node))
    atexit.register(subprocess.run, ["umount", "-l", folder(node)])
    mount("--bind", ROOT / f"{node}.log", f"{folder(node)}/node.log")
    mount("--bind", ROOT / f"{node}-under", c.data(node))
mount_volumes()
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
c.client("ada").land(ogv.create("first", "text\n"), message="Start")
c.kill(*c.names)

subprocess.run(["umount", *map(c.data, c.names)], check=True)
c.start(*c.names)
until(lambda: all(c.metrics(node).get("alarms") or c.health(node) == "ready" for node in c.names), 40)
put("files/second", "text\n")
execute("import", "files", "--url", c.url(), "--timeout", "4").returncode or verdict(False, "they took a write")
for node in c.names:
    said = (ROOT / f"{node}.log").read_text()
    if c.health(node) != "starting" or "--new-disk" not in said or c.logs(node):
        verdict(False, node, said[-500:], c.logs(node))

c.kill(*c.names)
mount_volumes()
subprocess.run(["find", volume("west-1"), "-mindepth", "1", "-delete"], check=True)
c.start(*c.names)
c.wait_ready() or verdict(False, "not ready on the volumes")
verdict([it.path for it in c.client("ada", "west-1").ls()] == ["first"] and c.logs("west-1") and not c.alarms())
