# Input: the pack with the nodes' own grant is lost to damage. In later, sound packs, a node has voided Bob's change to g and h, whose `Publish`
# came late, and Ada has since landed an edit of g. The admin runs `accept-loss --yes`, twice.
# Without the fix: the claim and its `Publish` are saved again without the `Void`. The held change enters the tree, in part or over Ada's edit.
# Right: g and h are as they were. CONTROL=1 has the grant in a sound pack.
from lostgrant import *
from wires import Relay

log = start("fgh")
relay, ada = Relay(), who("ada")
bob = ogv.connect(relay.url, key=f"{ROOT}/bob.key", timeout=2)
edits, seen = [bob.read(path).write("bob\n") for path in "gh"], ada.latest()
relay.before_answer = lambda _: (
    ada.latest() != seen and relay.requests.clear()
)  # What follows the claim is delayed.
try:
    bob.land(*edits, message="two files")
    unset("it was confirmed")
except ogv.NotConfirmed:
    pass
kinds = lambda repo: [it.kind for it in repo.at(repo.latest()).conflicts() if it.path != "f"]
until(lambda: "held_change" in kinds(ada), 60) or unset("it was not voided")
relay.before_answer, seen = lambda _: None, ada.latest()
relay.open()
until(lambda: ada.latest() != seen, 60) or unset("the Publish did not arrive")
time.sleep(3)
ada.land(ada.read("g").write("ada, landed\n"), message="later").held and unset("it was held")
tree = lambda repo: {it.path: it.text for it in repo.at(repo.latest()).checkout() if it.path in "gh"}
before_loss = tree(ada)
say(before_loss, kinds(ada))
lose(log)
ada = who("ada")
verdict(until(lambda: tree(ada) == before_loss, 10), tree(ada), kinds(ada))
