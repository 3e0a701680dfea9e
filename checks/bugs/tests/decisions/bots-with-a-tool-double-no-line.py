"""Input: Cy's line `held` waits in a conflict. A bot in each of two regions merges it with `git merge-file --union`, the east's after one more line
has been added there. A cut makes the race certain; three bots on a busy file need none. After the heal, one bot's decision has lost, and a bot runs again.
Happens: it hands the losing decision to the tool as a change that adds `held`, though the winner has put that line in the tree. The file has it twice.
Right: "An edit can be settled only once, so their text is never doubled." CONTROL=1: the west has no bot."""

from clusterlab import *

RULE = 'f=run:git merge-file -p --union "$OURS" "$BASE" "$THEIRS" >"$MERGED"'
confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"f": "top\n"})
ada, cy, bob = c.client("ada"), c.client("cy"), c.client("bob", "west-1")
old = cy.read("f")
cy.observe(ada.land(ada.read("f").append("first\n"), message="first").token)
if not cy.land(old.append("held\n"), message="held").held:
    unset("Cy's edit was not held")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
bot = lambda name, node: cli("resolve", RULE, "--once", "--url", c.url(node), "--key", c.known_key(name))
ada.land(ada.read("f").append("east\n"), message="east")
bot("ada", "east-1")
if not CONTROL:
    bot("bob", "west-1")
for repo, name in ((ada, "ada"), (bob, "bob")):
    repo.latest()
    repo.land(repo.read("f").append(f"{name}\n"), message=name)
c.admin("heal")
until_healed(ada)
print(tree(ada), listed(ada))
bot("ada", "east-1")
lines = tree(ada)["f"].split()
verdict(lines.count("held") == 1, lines, listed(ada))
