"""Work on a branch that is refused for good, with "nothing is saved", does not turn up later.

Three nodes. Bob posts work on the branch `b` to east, which writes it to its log and crashes before it answers. Ada
closes the branch. Bob posts the same work to west, as the manual says, and gets the final error `invalid`: "nothing is
saved, as the branch b has been closed". East is started again.

Wrong: east's copy is saved after all. The closed branch is open again, with the work that was refused.
Right: the branch stays closed. Or else Bob is told `not_confirmed` while east may have a copy.
CONTROL=1 has east crash before Bob posts.
"""

from storelab import *

c = Cluster()
ada = c.client("ada", "west-1")
ada.land(ogv.create("f", "old\n"), message="start")
ada.start_branch("b")
east, west = Http(c, "bob", "east-1"), Http(c, "bob", "west-1")
change = {"message": "bob", "create": [{"path": "bob", "text": "bob\n"}]}
made = west("drafts", change, branch="b", after=ada.latest())
post = {"operations": west.signed(made.get("operations") or unset(made))}

if not CONTROL:
    "error" in east("latest") and unset("east does not answer")
    logs = lambda: [Path(it).read_bytes().rstrip(b"\0") for it in sorted(c.logs("east-1"))]
    stall = c.inject("east-1", "fsync,fdatasync", "delay_enter=100s", *c.logs("east-1"))  # Times the crash.
    before = logs()
    threading.Thread(target=east, args=("operations", post), daemon=True).start()
    until(lambda: logs() != before, 60) or unset("east did not take the work")
c.signal(signal.SIGKILL, "east-1")
CONTROL or stall.kill()
c.kill("east-1")

ada.close_branch("b")
refusal = west("operations", post).get("error") or unset("west took the work")
c.start("east-1"), c.wait_ready(seconds=120) or unset("east did not come back")
ada.latest()
after = ada.branch("b")
verdict(
    refusal["retryable"] or after.status == "closed",
    f"Bob was told {refusal['code']}: {refusal['message']}; the branch is {after.status}, with",
    [it.path for it in after.files],
)
