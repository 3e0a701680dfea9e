"""Input: Ann lands with `if_unchanged`, and her client stops for good once the claim is saved. Bob changes what she had tested.
Without the fix: a node voids the claim, which stays as a conflict. Whoever keeps that puts the change into a tree that nobody tested.
Right: "If the condition fails ... no conflict is left" (docs/python.md)."""

import contextlib

import ogv
from wires import Relay, agent, thread, until, up, verdict

admin = up()
admin.land(ogv.create("src/api", "v1\n"), ogv.create("src/use", "old\n"), message="start")
relay = Relay()
ann, bob = agent(admin, "ann", relay.url, timeout=2), agent(admin, "bob")
tested, use, api = ann.latest(), ann.read("src/use"), bob.read("src/api")
before, changed = admin.latest(), []


def stop_once_saved(_):
    if not changed and admin.latest() != before:
        relay.answers.clear()
        relay.requests.clear()
        changed.append(bob.land(api.write("v2\n"), message="change the api"))


def land():
    with contextlib.suppress(ogv.NotConfirmed):
        ann.land(use.write("uses v1\n"), message="tested", if_unchanged=tested, within=["src"])


relay.before_answer = stop_once_saved
thread(land)
until(lambda: changed)
kinds = lambda: [each.kind for each in admin.at(admin.latest()).conflicts()]
until(lambda: "pending_change" not in kinds())
verdict(not kinds() and admin.read("src/use").text == "old\n", kinds())
