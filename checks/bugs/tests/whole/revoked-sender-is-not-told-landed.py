"""A change to two files is held, and its author is told that it has landed.

Input: an agent's working copy lands two files. The claim is saved, the answer is lost, and a node voids the claim. The
agent's key is revoked (or expires). The stored change is sent again by another process.
Without the fix: the result is `saved`, and not `held`, although none of the change is in the tree.
What is right: `held: false` means in the tree. An outcome that cannot be read is `held` in Rust, "since it may be", and `None` in Python.
"""

import ogv
from lab import CONTROL
from wires import ROOT, Relay, agent, until, up, verdict

admin = up()
admin.land(ogv.create("a", "1\n"), ogv.create("b", "1\n"), message="start")
relay = Relay()
ann = agent(admin, "ann", relay.url, timeout=2)
edits = [ann.read(path).append("2\n") for path in "ab"]
relay.answers.clear()
try:
    ann.land(*edits, message="two files")
except ogv.NotConfirmed as error:
    stored = bytes(error.change)
relay.requests.clear()
until(lambda: admin.latest() and [each for each in admin.conflicts() if each.kind == "held_change"])
other = ogv.connect(key=f"{ROOT}/ann.key")
if not CONTROL:
    admin.revoke("ann")
    admin.latest()
try:
    landed = other.send(ogv.Change(stored))
except ogv.Error as error:
    verdict(True, f"no claim of success: {error}")
admin.latest()
tree = {each.path: each.text for each in admin.checkout()}
verdict(
    landed.held is not False or "2" in tree["a"],
    f"saved={landed.saved} held={landed.held} read_back={landed.read_back}; the tree is {tree}",
)
