"""An edit that is refused for good, as its path is protected, does not land later.

Three nodes. Bob posts an entry for a list to east, which writes it to its log and crashes before it answers. An admin
protects the list. Bob posts the same operation to west, as the manual says, and gets the final error `forbidden`, with the
hint to make the change on a branch. He does so, and it is approved and merged. East is started again.

Wrong: east's copy is saved after all, so the refused edit lands in the protected file, which has his entry twice.
Right: it is there once. Bob may be told `not_confirmed` while east may have a copy, and then makes no branch.
CONTROL=1 has east crash before Bob posts.
"""

from storelab import *

c = Cluster()
ada = c.client("ada", "west-1")
ada.land(ogv.create("LOG", "old\n"), ogv.create(".ogvrules", "LOG=all\n"), message="start")
east, west = Http(c, "bob", "east-1"), Http(c, "bob", "west-1")
post = {"operations": west.draft(change=[{"path": "LOG", "at": ada.latest(), "text": "old\nbob\n"}])}

if not CONTROL:
    "error" in east("latest") and unset("east does not answer")
    logs = lambda: [Path(it).read_bytes().rstrip(b"\0") for it in sorted(c.logs("east-1"))]
    stall = c.inject("east-1", "fsync,fdatasync", "delay_enter=100s", *c.logs("east-1"))  # Times the crash.
    before = logs()
    threading.Thread(target=east, args=("operations", post), daemon=True).start()
    until(lambda: logs() != before, 60) or unset("east did not take the edit")
c.signal(signal.SIGKILL, "east-1")
CONTROL or stall.kill()
c.kill("east-1")

protect = spawn(OGV, "protect", "LOG", "--url", c.url("west-1"))  # It is confirmed only once east is back.
until(lambda: ada.latest() and ada.rules(), 60) or unset("the rule was not saved")
refusal = west("operations", post).get("error") or unset("west took the edit")
refusal["retryable"] and verdict(True, f"Bob was told {refusal['code']}")
bob = c.client("bob", "west-1")
bob.start_branch("b")
bob.on("b").land(bob.on("b").read("LOG").append("bob\n"), message="again")
ada.latest(), ada.approve("b"), ada.submit("b")

c.start("east-1"), c.wait_ready(seconds=120) or unset("east did not come back")
time.sleep(3)  # A node may yet hold a late edit.
text = ada.at(ada.latest()).read("LOG").text
verdict(text == "old\nbob\n", f"Bob was told {refusal['code']}: {refusal['message']}; LOG is {text!r}")
