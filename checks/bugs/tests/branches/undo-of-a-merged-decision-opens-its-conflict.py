# Known issue: Undoing a decision that was merged from a branch names the lines that it takes out, but opens no conflict. `ogv show` has them. [broken promise]
"""Bob adds a line on a branch, and Ada adds one at the same place on main. She keeps both, submits the branch, and undoes her decision.
Wrong: his line leaves main, and waits in no conflict. Right: it waits in one, as after any other undone decision.
CONTROL=1 undoes the decision on the branch, with no submit."""

from merged_decision import *

where, decision = keep_both(submits=not CONTROL)
where.undo(decision.op)
verdict("bob" in held_authors(where), where.read("f").text)
