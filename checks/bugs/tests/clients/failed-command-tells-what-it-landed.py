"""`ogv decide` fails, and does not say that it has just landed an earlier decision that its user had interrupted.

Input: `ogv decide ID --keep bob` is interrupted before its request reaches the node. The user meant Cy, and runs `ogv decide ID --keep cy`.
Wrong: the second command sends the first decision, which drops Cy's line. Then it fails with `not_found`. Neither its JSON nor its
standard error names the operation that it has landed.
What is right: it says that the earlier operation is confirmed now, as it does when its own work succeeds.
"""

import glob
import os
import signal

import ogv
from wires import ROOT, Relay, agent, end, start, until, up, verdict

admin = up()
admin.land(ogv.create("f", "x\n"), message="start")
bob, cy, relay = agent(admin, "bob"), agent(admin, "cy"), Relay()
stale = cy.read("f")
bob.land(bob.read("f").write("bob\n"), message="bob")
conflict = cy.land(stale.write("cy\n"), message="cy").conflicts[0]


def kept():
    return glob.glob(f"{ROOT}/home/unconfirmed/*/*")


relay.before_request = lambda _: kept() and relay.requests.clear()
first = start("decide", conflict, "--keep", "bob", "--url", relay.url)
op = os.path.basename(until(kept)[0])[:12]
first.send_signal(signal.SIGINT)
first.wait()
assert admin.latest() and admin.conflicts()
status, answer, said = end(start("decide", conflict, "--keep", "cy"))
admin.latest()
has_landed = any(each.op.startswith(op) for each in admin.log("f"))
verdict(
    not has_landed or op in f"{answer}{said}",
    f"it landed {op}: {has_landed}; status {status}, {answer}, stderr {said!r}; f is {admin.read('f').text!r}",
)
