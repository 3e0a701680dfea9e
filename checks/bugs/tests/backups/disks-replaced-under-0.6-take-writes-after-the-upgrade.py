"""Under 0.6, each of three seats gets a new disk in turn. That release needs no mark for it, and lists the disk as lasting in `began-empty`.
Wrong: this build takes them for mount points, and no write is taken once all are upgraded. Right: one is taken after each step.
EARLIER names the program of 0.6. Without it, the script writes the bytes that 0.6 leaves. CONTROL=1 marks each new disk."""

from storelab import *

EARLIER = os.environ.get("EARLIER")
LASTING_IN_GROUP_0 = bytes.fromhex("010101000fe32181")
old = EARLIER or OGV
c = Cluster(start=False, binary=old)
mark = lambda node: cli("node", f"{c.dir}/nodes/{node}", "--new-disk", binary=old)


def lands(name, binary, node):
    put(f"{name}/{name}", "text\n")
    return run("import", name, "--url", c.url(node), "--timeout", "10", binary=binary)


for node in c.names:
    mark(node)
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
lands("first", old, "east-1")[0] and unset("no first write")
for node in c.names:
    c.kill(node)
    shutil.rmtree(c.data(node))
    (CONTROL or not EARLIER) and mark(node)
    c.start(node)
    c.wait_ready() or unset("the new disk did not get ready")
    time.sleep(1)
    if not EARLIER and not CONTROL:
        put(f"{c.data(node)}/packs/began-empty", LASTING_IN_GROUP_0)
        for folder in Path(c.data(node)), Path(c.data(node)).parent:
            (folder / "new-disk").unlink()
lands("second", old, "east-1")[0] and unset("no write on the new disks")
status = cli("cluster", "status", c.dir, "--check", binary=old)
status["upgrade"]["stops_because"] and unset(status["upgrade"])

c.binary = OGV
for node in c.names:
    c.kill(node)
    c.start(node)
    c.wait_ready(seconds=15)
    failed, answer = lands(f"after-{node}", OGV, node)
    failed and verdict(False, f"after {node}:", answer, {it: c.health(it) for it in c.names}, c.alarms())
verdict(True)
