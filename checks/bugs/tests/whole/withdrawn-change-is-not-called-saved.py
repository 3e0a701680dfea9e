# Input: Ann's land with `if_unchanged` is not confirmed, as her link stalls once the claim is saved. Bob changes what she had tested, and a node withdraws her claim.
# Her key expires. She sends the change again, as the error says.
# Without the fix: she is told `saved=True`, but the change is in neither the tree nor a conflict, and never will be.
# Right: what is called saved is in one of those. CONTROL=1 grants the key for long enough.
import ogv
from wires import *

admin = up()
admin.land(ogv.create("src/api", "v1\n"), ogv.create("src/use", "old\n"), message="start")
relay, bob = Relay(), agent(admin, "bob")
key, ends = new_key("ann", "--expires", "1h" if CONTROL else "8s"), time.time() + 8
ann = ogv.connect(relay.url, key=key, timeout=2)
tested, use, api = ann.latest(), ann.read("src/use"), bob.read("src/api")


def stall():
    relay.answers.clear(), relay.requests.clear()
    bob.land(api.write("v2\n"), message="change the api")


relay.between_steps(admin, stall)
try:
    ann.land(use.write("uses v1\n"), message="tested", if_unchanged=tested, within=["src"])
    unset("it was confirmed")
except ogv.NotConfirmed as error:
    change = error.change
kinds = lambda: [each.kind for each in admin.at(admin.latest()).conflicts()]
time.sleep(max(3, ends + 1 - time.time()))
until(lambda: "pending_change" not in kinds())
relay.drop()
try:
    told = ann.send(change)
except ogv.Error as error:
    verdict(True, repr(error))
verdict(not told.saved or kinds(), told, "conflicts:", kinds(), "file:", repr(admin.read("src/use").text))
