"""Two regions with `regional` placement. Ada reaches west through a relay, and is about to change two files."""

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
