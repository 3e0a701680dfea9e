"""On a branch, Bob changes `a` and `b`, and is held in `a`. Cy makes the same fix in `b`, and Ada keeps Cy's side there.
She then drops Bob's held edit of `a`.
Wrong: the fix goes from `b`. Cy's edit was kept, and is now neither in the tree nor in a conflict.
Right: it stays, also if the drop is refused and she gives the file instead. "No text is lost" (conflicts.md). CONTROL=1: Cy's fix has other words."""

from desk import *

ada = up()
create(ada, {"a": "old\n", "b": "bug\n"})
hers = ada.on(ada.start_branch("work").name)
bob, cy = (agent(ada, name).on("work") for name in ("bob", "cy"))
(a, b), stale, fix = bob.read_many(["a", "b"]), cy.read("b"), "mended\n" if CONTROL else "fixed\n"
hers.land(hers.read("a").write("ada\n"), message="Hers")
bob.latest()
need(bob.land(a.write("bob\n"), b.write("fixed\n"), message="His").held, "Bob's change is not held")
cy.latest()
need(cy.land(stale.write(fix), message="Fix").held, "Cy's edit is not held")
hers.latest()
need(hers.decide(hers.conflicts("b")[0], keep="cy").saved, "Cy's edit is not kept")
try:
    dropped = hers.decide(hers.conflicts("a")[0], drop=True).dropped
except ogv.Error as error:
    need(error.code == "ambiguous", error)
    dropped = hers.decide(hers.conflicts("a")[0], content="ada\n").dropped
verdict(tree(hers)["b"] == fix or hers.conflicts("b"), tree(hers), dropped)
