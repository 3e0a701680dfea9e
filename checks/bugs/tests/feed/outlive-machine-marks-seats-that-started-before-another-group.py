"""Of two regions, east loses its disks, and its seats copy back with no mark. All nodes restart, two of west's later than the rest.
West then goes down for long, and the admin gives `cluster outlive machine`.
Wrong: that succeeds, and no edit lands. Right: an edit lands, if need be after the command has asked for marks and got them.
CONTROL=1 leaves out the restart."""

from storelab import *

c = Cluster(each=3, regions=("east", "west"))
east, west = ([node for node in c.names if node.startswith(it)] for it in ("east", "west"))
c.client("ada").land(ogv.create("before", "1\n"), message="Start")
c.kill(*east)
for node in east:
    shutil.rmtree(c.data(node))
c.start(*east)
c.wait_ready(seconds=90) or unset("east did not copy back")
if not CONTROL:
    c.kill(*c.names), c.start(*east, "west-1")
    c.wait_ready("east-1", "east-2", seconds=60) or unset("the first group does not serve")
    c.start("west-2", "west-3")
    c.wait_ready(seconds=90) or unset("not all are ready")
let_seats_meet()

c.kill(*west)
status, answer = run("cluster", "outlive", "machine", c.dir, "--timeout", "20")
if status:
    "--new-disk" in answer["error"]["hint"] or verdict(False, "it was refused:", answer)
    call_disks_new(*(f"{c.dir}/nodes/{node}" for node in east))
    until(lambda: not any(c.metrics(node)["store_disk_unmarked"] for node in east), 30)
    cli("cluster", "outlive", "machine", c.dir, "--timeout", "20")
put("files/alone", "1\n")
done = execute("import", "files", "--url", c.url(), "--timeout", "20")
verdict(done.returncode == 0, done.stderr.replace("\n", " "))
