"""Ann keeps Bob's held edit, but her connection breaks before the decision arrives, so she gets `NotConfirmed`.
The admin then rewrites the contested line. Ann gives the error's `change` to `send`, as its hint says.

Wrong: the stale decision is saved and held, so the file has two open conflicts where it had one. The result lists the admin's line
under `removed`, though the decision has removed nothing.
Right: "If its lines have changed since, nothing is saved and `landed.saved` is false" (python.md).
CONTROL=1: the connection holds, and she decides after the rewrite.
"""

# Known issue: Resending an unconfirmed decision after its lines have changed opens a second conflict and reports a removal that never happened. [broken promise]

from desk import create, tree
from wires import *

admin = up()
create(admin, {"f": "a\nb\n"})
relay = Relay()
ann, bob = agent(admin, "ann", relay.url, timeout=2), agent(admin, "bob")
file = bob.read("f")
admin.land(admin.read("f").replace("a", "admin"), message="First")
held = bob.land(file.replace("a", "bob"), message="Second")
ann.latest()
conflict = ann.conflict(held.conflicts[0])
decide = lambda: ann.decide(conflict, keep="bob")

if not CONTROL:
    # The request that saves the decision is longer than the reads before it.
    relay.before_request = lambda data: len(data) > 330 and relay.requests.clear()
    try:
        unset(f"the decision was confirmed: {decide()}")
    except ogv.NotConfirmed as error:
        change = error.change
    relay.before_request = lambda data: None
    relay.drop()
    decide = lambda: ann.send(change)

admin.land(admin.read("f").replace("admin", "newer"), message="Rewrite")
result, text = decide(), tree(admin)["f"]
count = len(admin.conflicts())
verdict(
    count == 1 and not (result.saved and result.held),
    f"saved={result.saved}, held={result.held}, removed={[it.author for it in result.removed]}; {count} conflicts; {text!r}",
)
