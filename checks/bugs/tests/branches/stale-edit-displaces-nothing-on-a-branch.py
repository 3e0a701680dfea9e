"""Bob's program reads a file on a branch. Ada lands an edit of another file, and then three edits of one line of that file. Five seconds later Bob lands
his edit of the same line, against what he read.
Wrong: Bob's stale edit is in the tree, and all three of Ada's, which had landed, are pushed out into a conflict.
Right: the branch has the first edits, and the later is held. `CONTROL=1` lets Bob call `latest` before he lands."""


from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": numbers(9), "g": "g\n"})
c.client("ada").start_branch("b")
ada, bob = c.client("ada").on("b"), c.client("bob").on("b")

old = bob.read("f")
ada.land(ada.read("g").append("more\n"), message="Another file")
for n in range(3):
    ada.land(ada.read("f").splice(4, 5, f"ada {n}\n"), message="Ada's").held and unset("Ada's edit is held")
before = tree(ada)["f"]
time.sleep(5)  # Well past the two seconds in which edits count as simultaneous.

CONTROL and bob.latest()
landed = bob.land(old.splice(4, 5, "bob\n"), message="Stale")
after = tree(ada)["f"]
line = lambda text: text.splitlines()[4]
verdict(
    after == before and landed.held,
    f"the line was {line(before)!r} and is {line(after)!r}; Bob's is held: {landed.held}; waiting: {listed(ada)}",
)
