"""A seat of group 1 is killed, and the admin retires the group, which can close only once all its seats have run together.
Wrong: the retirement succeeds, and changes to several files stop when a second seat is killed.
Right: it is refused, and names the seat. Once that is back it succeeds, and changes land without most of the group."""

from storelab import *

c = Cluster(2)
create_apart(c.client("ada", "east-2"), {it: "old\n" for it in "ab"})
let_seats_meet()
c.kill("north-2")
retire = lambda: execute("cluster", "retire", c.dir, "--group", "1", "--timeout", "60")
if (refused := retire()).returncode:
    "north-2 is down" in refused.stderr and c.status()["east-2"]["takes_writes"] or verdict(False, refused.stderr)
    c.start("north-2")
    c.wait_ready() or unset("the seat did not come back")
    (retired := retire()).returncode and verdict(False, retired.stderr)
    until(Path(c.data("east-2"), "packs/closed").exists, 60)
    c.kill("north-2")
c.kill("west-2")
try:
    ada = c.client("ada", timeout=30)
    ada.land(*(ada.read(it).write("new\n") for it in "ab"), message="Edit")
except ogv.Error as error:
    verdict(False, error)
verdict({it.text for it in ada.read_many(list("ab"))} == {"new\n"})
