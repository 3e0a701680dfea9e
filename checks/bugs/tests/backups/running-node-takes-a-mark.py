"""All three seats lose their disks in turn, and nobody marks the new ones. Shared memory is cleared meanwhile, as at a logout.
Wrong: a write is acknowledged on unmarked disks alone, or a node stops. Right: the refusal says what to do, and that needs no restart."""

from storelab import *

c = Cluster()
put("files/second", "text\n")
write = lambda: execute("import", "files", "--url", c.url(), "--timeout", "5")
ogv.connect(c.url()).land(ogv.create("first", "text\n"), message="Start")
for node in c.names:
    c.kill(node)
    shutil.rmtree(c.data(node))
    c.start(node)
    until(lambda: c.metrics(node).get("store_disk_unmarked"), 40, 0.01) or unset("no start")
    clear_memory(c.data(node))
    node == c.names[-1] or c.wait_ready() or verdict(False, node, "does not get ready")

until(lambda: "--new-disk" in str(c.alarms()), 40) or verdict(False, "there is no alarm")
refused = write()
refused.returncode == 75 and "empty disks" in refused.stderr or verdict(False, refused)
call_disks_new(*planned_folders(c.dir))
until(lambda: c.wait_ready() and not c.alarms(), 40) or verdict(False, c.alarms())
verdict(not write().returncode and [it.path for it in ogv.connect(c.url()).ls()] == ["first", "second"])
