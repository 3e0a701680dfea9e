# Needs root: it mounts a small file system.
"""A seat of group 1 has a full disk, restarts, and stays `recovering`. The admin retires the group. A second seat is killed.
Wrong: the retirement succeeds with no warning, and no change to several files lands.
Right: it is refused, or names the seat, or the change lands. CONTROL=1 leaves room on the disk."""

from storelab import *

c = Cluster(2, start=False)
small_disk(c, "north-2")
c.start(*c.names)
c.wait_ready() or unset("the cluster did not start")
writer = c.client("ada", "east-2")
create_apart(writer, {it: "old\n" for it in "ab"})
let_seats_meet()
CONTROL or fill_disk(c, "north-2")
c.kill("north-2")
for n in range(20):
    writer.land(ogv.create(f"missed-{n}", os.urandom(9000)), message="Add")
c.start("north-2")
until(lambda: c.health("north-2") == ("ready" if CONTROL else "recovering"), 40) or unset("the seat does not serve")
let_seats_meet()
retired = execute("cluster", "retire", c.dir, "--group", "1", "--timeout", "60")
"north-2" in retired.stderr and verdict(True, retired.stderr)
retired.returncode and unset(retired.stderr)
until(Path(c.data("east-2"), "packs/closed").exists, 8)
c.kill("west-2")
try:
    ada = c.client("ada", timeout=12)
    verdict(not ada.land(*(ada.read(it).write("new\n") for it in "ab"), message="Edit").held)
except ogv.Error as error:
    verdict(False, "the retirement says only", repr(retired.stdout), "and then", error)
