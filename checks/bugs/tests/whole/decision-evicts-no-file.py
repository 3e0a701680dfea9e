"""A decision that brings a file back takes someone else's landed file out of the tree.

Input: one node, no race. Cy deletes `conf/main`, and Ann's edit of it is held. Bob then lands a change that makes a FILE
`conf` and edits `readme`. Three seconds later Dee keeps Ann's edit.
What happens: `conf/main` is back, and Bob's `conf` is gone from the tree, so half of his change is. Dee is told that
her decision has landed, with no conflict.
What is right: docs/concepts.md says "The file that it brings back then waits in a conflict, and the other stays."
A refusal of the decision would also keep Bob's file.
"""

import time

import office
from office import Who, ogv

office.up()
ann, bob, cy, dee = map(Who, ("ann", "bob", "cy", "dee"))
cy.do(ogv.create("conf/main", "old\n"), ogv.create("readme", "see conf/main\n"))
stale = ann.read("conf/main")
cy.do(cy.read("conf/main").delete())
held = ann.do(stale.write("ann\n"))
landed = bob.do(ogv.create("conf", "bob\n"), bob.read("readme").write("see conf\n"))
if not held.held or landed.held:
    raise SystemExit(2)
time.sleep(3)
(conflict,) = dee.conflicts()
try:
    decided = dee.decide(conflict, keep=held.op)
    print(
        "the decision: held",
        decided.held,
        "conflicts",
        decided.conflicts,
        "removed",
        decided.removed,
        "left",
        decided.left,
    )
except ogv.Error as error:
    print("the decision is refused:", error)
files, _ = office.show(dee, "")
office.verdict(files.get("conf") == ["bob(bob)"], files)
