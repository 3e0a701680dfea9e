"""Input: regional placement, and a cut. Ada lands a change to two files through west. Once its claim is saved she loses that node too, and her client goes to east by itself.
It lands there. Cy lands a change on top of it. Nobody is a rival. West voids its copy of the claim, which is idle there. The cut heals.
Without the fix: west's Void takes Ada's change out of the tree, and Cy's goes with it.
Right: what has landed with no rival stays. CONTROL=1: Ada does not lose west's node."""

from clusterlab import *
from wires import Relay

c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill(dict.fromkeys("abc", "old\n"))
os.environ["OGV_URL"] = c.url("west-1")
relay = Relay()
ada = ogv.connect(relay.url, key=c.known_key("ada"))
cy, wes = c.client("cy"), c.client("wes", "west-1")
ada.latest(), wes.latest()
edits = [ada.read(path).write("ada\n") for path in "ab"]
c.admin("cut", "west")
time.sleep(5.5)  # Each side gives up on the other.
before, lost = wes.latest(), []


def lose_west_once_saved(_):
    if not CONTROL and not lost and wes.latest() != before:
        lost.append(True)
        relay.answers.clear()
        relay.requests.clear()


relay.before_answer = lose_west_once_saved
if ada.land(*edits, message="ada").held is not False:
    verdict(True, "the change was not told that it had landed")
if CONTROL:
    cy = wes
elif tree(cy)["a"] != "ada\n":
    unset("the client did not move to east")
cy.latest()
if cy.land(*(cy.read(path).append("cy\n") for path in "bc"), message="cy").held:
    unset("Cy's change was held")
landed = tree(cy)
until(lambda: ("pending_change", ["ada"]) not in listed(wes), 15)
time.sleep(6)  # Well past any race.
c.admin("heal")
until(lambda: cy.latest() and cy.complete, 30) or unset("the cut did not heal")
has_left = until(lambda: tree(cy) != landed, 6)
until(lambda: len(listed(cy)) == 2, 6 if has_left else 0)
verdict(not has_left, f"it was {landed}, and is {tree(cy)}; conflicts {listed(cy)}")
