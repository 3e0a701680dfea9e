"""A seat of group 1 is killed, and the group is then retired with `--force`. Later a second of its three seats is killed.
The third cannot rule out that those two are saving packs, so a change to several files must wait.
Wrong: the retirement does not say so, or the change fails for good, or an edit of one file fails, or the group needs its majority
for ever. Right: once its seats have run together, changes land without them. `CONTROL=1` leaves the second seat running."""

from storelab import *

c = Cluster(2)
create_apart(c.client("ada", "east-2"), {it: "old\n" for it in "abcde"})
let_seats_meet()
c.kill("north-2")
retired = execute("cluster", "retire", c.dir, "--group", "1", "--force", "--timeout", "60")
retired.returncode and unset(retired.stderr)
"north-2 is down" in retired.stderr or verdict(False, "the retirement says only", retired.stdout, retired.stderr)
time.sleep(1.5)  # Its seats report to each other five times a second.


def failure_of(paths, timeout):
    try:
        ada = c.client("ada", timeout=timeout)
        ada.land(*(ada.read(it).write("new\n") for it in paths), message="Edit")
    except ogv.Error as error:
        return error


CONTROL or c.kill("west-2")
error = failure_of("ab", 8)
(not error or (error.retryable and not CONTROL)) or verdict(False, error)
(error := failure_of("c", 30)) and verdict(False, "an edit of one file:", error)
c.start(*["north-2"] + ["west-2"] * (not CONTROL))
c.wait_ready() or unset("the seats did not come back")
time.sleep(1.5)
c.kill("north-2", "west-2")
error = failure_of("de", 30)
a, b, *others = (it.text for it in c.client("ada").read_many(list("abcde")))
verdict(not error and a == b and set(others) == {"new\n"}, error, a, b, others)
