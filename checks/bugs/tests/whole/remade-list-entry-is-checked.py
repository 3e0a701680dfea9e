"""Input: default (global) placement, and a list that `.ogvrules` names. East is cut off, so it serves old reads, and its
clients' writes go to another region. Bob, in the west, changes the last line of the list, and that lands. Six seconds later an
agent in the east appends an entry. Its process has just landed another agent's edit, so it knows where to write.
Without the fix: the node refuses the entry as stale. The client makes it again from the same old text in the east, and says that it has
checked it. The node believes that, and the entry pushes Bob's line out of the tree, into a conflict that stays.
Right: Bob's line stays. CONTROL=1 leaves out the cut."""

from clusterlab import *

c = Cluster("--round-trips", "60,60,60")
c.fill({".ogvrules": "LIST=all\n", "LIST": "one\ntwo\nthree\nfour\nfive\n", "other": "0\n"})
bob, ada = c.client("bob", "west-1"), c.client("ada")
cy = ada.with_key(c.key("cy"))
bob.latest()
seen = bob.read("LIST")
for n in range(2):  # Edits far from Bob's line, while he thinks. Whoever has seen them outranks him.
    ada.latest()
    ada.land(ada.read("LIST").splice(0, 1, f"one{n}\n"), message="top")
    time.sleep(1.1)
cy.latest()
mine, other = cy.read("LIST"), ada.read("other")
if not os.environ.get("CONTROL"):
    c.admin("cut", "east")
    time.sleep(0.5)
if bob.land(seen.replace("five", "bob"), message="fix").held:
    unset("Bob's edit was held")
time.sleep(6)  # Far past the two seconds in which edits may race.
ada.land(other.write("1\n"), message="elsewhere")
entry = cy.land(mine.append("cy\n"), message="entry")
c.admin("heal")
until(c.is_ready, 30)
bob.observe(entry.token)
verdict("bob\n" in tree(bob)["LIST"], f"the list is {tree(bob)['LIST'].split()}, conflicts {listed(bob)}")
