"""`ogv decide` says that nothing was saved, but another `ogv` with the same key and OGV_HOME has saved that decision.

Input: Ann's `ogv decide` comes just after Bob's, so the node refuses it as stale. While that answer is on its way, `ogv sync` runs in one of her
working copies. It finds the decision in `unconfirmed/`, and sends it too, with no request to refuse it.
Wrong: `decide` answers `"saved": false`. But the decision is saved, and the conflict that Bob had closed is open again.
What is right: a change that a live process is still sending is left to it. Nothing is saved, and no conflict is open.
"""

import glob
import os
import threading
import time

import ogv
from wires import ROOT, Relay, agent, cli, end, start, up, verdict

admin = up()
admin.land(ogv.create("f", "1\nx\n3\n"), message="start")
bob, cy, relay = agent(admin, "bob"), agent(admin, "cy"), Relay()
stale = cy.read("f")
bob.land(bob.read("f").replace("x", "bob"), message="bob")
conflict = cy.land(stale.replace("x", "cy"), message="cy").conflicts[0]
cli("clone", os.environ["OGV_URL"], "copy")
sent = threading.Event()


def bob_is_first(_):
    if glob.glob(f"{ROOT}/home/unconfirmed/*/*") and not sent.is_set():
        bob.latest()
        assert bob.decide(bob.conflict(conflict), replace=("bob\n", "bob and cy\n")).saved
        relay.answers.clear()
        sent.set()


relay.before_request = bob_is_first
deciding = start("decide", conflict, "--keep", "cy", "--url", relay.url)
assert sent.wait(30)
time.sleep(0.1)
syncing = start("sync", cwd=f"{ROOT}/copy")
threading.Timer(5, relay.open).start()
end(syncing)
relay.open()
status, answer, _ = end(deciding)
admin.latest()
saved = [each.message for each in admin.log("f") if each.author == "admin" and each.message != "start"]
left = [each.kind for each in admin.conflicts()]
verdict(
    bool(answer.get("saved")) == bool(saved),
    f"decide said saved={answer.get('saved')} (status {status}); her saved operations {saved}; open conflicts {left}; f is {admin.read('f').text!r}",
)
