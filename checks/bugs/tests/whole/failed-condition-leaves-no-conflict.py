"""A change with `if_unchanged` whose answer is lost stays as a held change, although its condition has failed.

Input: Ann lands with `if_unchanged`, and gets `NotConfirmed`. Bob then changes what she had tested. A new process of hers sends the stored change again.
Without the fix: the result is `saved` and `held`, and a conflict stays open. Whoever keeps that contender puts the change into a tree that nobody tested.
What is right: "If the condition fails, the result is not `saved` ... and no conflict is left" (docs/python.md). The process that signed it does get that.
"""

import ogv
from wires import ROOT, Relay, agent, until, up, verdict

admin = up()
admin.land(ogv.create("src/api", "v1\n"), ogv.create("src/use", "old\n"), message="start")
relay = Relay()
ann, bob = agent(admin, "ann", relay.url, timeout=2), agent(admin, "bob")
tested, use = ann.latest(), ann.read("src/use")
relay.answers.clear()
try:
    ann.land(use.write("uses v1\n"), message="tested", if_unchanged=tested, within=["src"])
except ogv.NotConfirmed as error:
    stored = bytes(error.change)
relay.requests.clear()
bob.land(bob.read("src/api").write("v2\n"), message="change the api")
try:
    until(lambda: admin.latest() and [each for each in admin.conflicts() if each.kind == "held_change"], 8)
except AssertionError:
    pass
landed = ogv.connect(key=f"{ROOT}/ann.key").send(ogv.Change(stored))
admin.latest()
left = admin.conflicts()
for conflict in left:
    admin.decide(admin.conflict(conflict.id), keep="ann")
tree = {each.path: each.text for each in admin.checkout()}
verdict(
    not landed.saved and not left,
    f"saved={landed.saved} held={landed.held}; open {[each.kind for each in left]}; after keeping it {tree}",
)
