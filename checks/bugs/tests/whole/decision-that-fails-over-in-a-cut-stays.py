"""Input: regional placement, and a cut. Ada keeps a held change through west. Once her claim is saved she loses that node too, and her client goes to east by itself.
The decision lands there. West voids its copy of the claim, which is idle there. The cut heals.
Without the fix: west's Void takes the decision out of the tree.
Right: it stays, and can be undone like any other."""

from clusterlab import *
from wires import Relay

c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
bob = c.fill(dict.fromkeys("ab", "old\n"))
os.environ["OGV_URL"] = c.url("west-1")
relay = Relay()
ada = ogv.connect(relay.url, key=c.known_key("ada"))
cy, wes = c.client("cy"), c.client("wes", "west-1")
stale = [cy.read(path).write("cy\n") for path in "ab"]
bob.land(*(bob.read(path).write("bob\n") for path in "ab"), message="bob")
held = cy.land(*stale, message="cy")
ada.latest(), wes.latest()
(conflict,) = ada.conflicts()
c.admin("cut", "west")
until(lambda: all(it.latest() and not it.complete for it in (cy, wes)), 60) or unset("there is no cut")
before, lost = wes.latest(), []


def lose_west_once_saved(_):
    if not lost and wes.latest() != before:
        lost.append(True)
        relay.answers.clear()
        relay.requests.clear()


relay.before_answer = lose_west_once_saved
kept = ada.decide(conflict, keep=held.op)
print("east has", tree(cy), "and west", tree(wes))
until(lambda: c.status().get("west-1", {}).get("metrics", {}).get("voided_claims_total"), 15)
c.admin("heal")
until_healed(cy)
healed = tree(cy), listed(cy)
if kept.held is not False or healed != (dict.fromkeys("ab", "cy\n"), []):
    verdict(False, f"held: {kept.held}; after the heal {healed}")
cy.undo(kept.op)
verdict(tree(cy) == dict.fromkeys("ab", "bob\n"), tree(cy), listed(cy))
