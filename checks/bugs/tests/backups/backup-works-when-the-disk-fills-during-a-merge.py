# Needs root: it mounts small file systems.
"""A backup can be taken from a node whose disk is full.

The only node's disk is full but for the rest of its log's last block. Ada submits a branch. The disk takes the merge's claim, and
not its `Publish`, so it is not confirmed. The admin then takes a backup.

Wrong: `bundle export` and `verify` exit with 75 for as long as the disk is full, and say that a node has not answered.
Three seats whose disks fill together do the same, and so does a land with `--if-unchanged`.
Right: the backup is written. The merge was never acknowledged.
CONTROL=1 lands the same edits as plain changes.
"""

# Known issue: If the disk fills during a merge, `bundle export` and `verify` fail until space is freed, saying that a node has not answered. [broken promise]

from storelab import *

c = Cluster(regions=("east",), start=False)
small_disk(c, "east-1", "16m")
c.start("east-1")
c.wait_ready() or unset("the node did not start")
os.environ["OGV_URL"] = c.url()
is_pending = lambda: any(it["kind"] == "pending_change" for it in cli("conflicts")["conflicts"])
used = lambda: len(Path(c.logs("east-1")[0]).read_bytes().rstrip(b"\0"))


def prepare(ada, n):
    """Gives the call that lands a change."""
    edits = [ogv.create(f"{n}/{path}", "text\n") for path in "ab"]
    if CONTROL:
        return lambda: ada.land(*edits, message="work")
    ada.start_branch(f"b{n}", message="work")
    ada.on(f"b{n}").land(*edits, message="work")
    return lambda: ada.submit(f"b{n}")


for n in range(0, 40, 2):
    ada = c.client("ada", timeout=3)
    land, before = prepare(ada, n), used()
    land()
    size, land = used() - before, prepare(ada, n + 1)
    pad = lambda: ada.land(ogv.create(os.urandom(8).hex(), "padding\n"), message="padding")
    until(lambda: size - 100 < -used() % 4096 < size - 50 or not pad(), 20, 0)
    fill_disk(c, "east-1")
    with contextlib.suppress(ogv.Error):
        land()
    if is_pending():
        break
    os.remove(f"{c.data('east-1')}/ballast")
    time.sleep(1)
else:
    unset("the disk never filled between a claim and its Publish")
status, answer = run("bundle", "export", "backup", "--timeout", "20")
verdict(not status, answer)
