"""Input: Ann runs the loop of docs/python.md, "Landing what was tested". Her link stalls once her claim is saved, and a node voids it. Nothing else has changed.
Bob finds the held change, and keeps it. Ann's link comes back. CONTROL=1: Bob does nothing.
Without the fix: she is told that the change was not saved, as its files have changed. They have, by her own lines. The loop adds them again. Right: each is there once."""

import time

import ogv
from wires import CONTROL, Relay, agent, thread, until, up, verdict

admin = up()
admin.land(ogv.create("a", "1\n"), ogv.create("b", "1\n"), message="start")
relay = Relay()
ann, bob = agent(admin, "ann", relay.url), agent(admin, "bob")
before, stalled, told = admin.latest(), [], []


def stall_once_saved(_):
    if not stalled and admin.latest() != before:
        stalled.append(True)
        relay.answers.clear()
        relay.requests.clear()


def land_what_was_tested():
    while not any(told):
        tree = ann.at(ann.latest())
        edits = [tree.read(path).append("ann\n") for path in "ab"]
        told.append(ann.land(*edits, message="tested", if_unchanged=tree.token).saved)


relay.before_answer = stall_once_saved
landing = thread(land_what_was_tested)
until(lambda: stalled)
end = time.monotonic() + 5  # By then a node has ended the claim.
until(lambda: time.monotonic() > end or bob.latest() and bob.conflicts())
until(lambda: bob.latest() and "pending_change" not in [it.kind for it in bob.conflicts()])
for conflict in [] if CONTROL else bob.conflicts():
    bob.decide(conflict, keep="ann")
relay.drop()
landing.join(60)
text = admin.at(admin.latest()).read("a").text
verdict(text == "1\nann\n", f"she was told saved={told}, and a is {text!r}")
