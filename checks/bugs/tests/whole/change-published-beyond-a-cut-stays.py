"""Input: regional placement. Ada lands a change to two files through west. Just as her claim is answered, west loses its network: it reaches neither east nor Ada.
Her client sends the Publish to east by itself, and is told that it has landed. Cy lands a change on top of it. Nobody is a rival. West comes back.
Without the fix: west has voided the claim, which takes Ada's change out of the tree, and Cy's with it.
Right: what has landed with no rival stays. CONTROL=1: west is cut off from east only."""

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


def land_the_change():
    if ada.land(*edits, message="ada").held is not False:
        verdict(True, "the change was not told that it had landed")


def judge_after_the_heal():
    """Cy builds on Ada's change, in east, or with CONTROL=1 in west. The heal must leave both changes in the tree."""
    repo = wes if CONTROL else cy
    CONTROL or tree(repo)["a"] == "ada\n" or unset("the client did not move to east")
    repo.latest()
    if repo.land(*(repo.read(path).append("cy\n") for path in "bc"), message="cy").held:
        unset("Cy's change was held")
    landed = tree(repo)
    until(lambda: ("pending_change", ["ada"]) not in listed(wes), 15)
    time.sleep(6)  # Well past any race.
    c.admin("heal")
    until(lambda: repo.latest() and repo.complete, 30) or unset("the cut did not heal")
    has_left = until(lambda: tree(repo) != landed, 6)
    until(lambda: len(listed(repo)) == 2, 6 if has_left else 0)
    verdict(not has_left, f"it was {landed}, and is {tree(repo)}; conflicts {listed(repo)}")


before, lost = cy.latest(), []


def lose_west_once_saved(_):
    if not lost and cy.latest() != before:
        lost.append(True)
        CONTROL or relay.requests.clear()
        c.admin("cut", "west")


relay.before_answer = lose_west_once_saved
land_the_change()
lost or unset("west was not cut off")
judge_after_the_heal()
