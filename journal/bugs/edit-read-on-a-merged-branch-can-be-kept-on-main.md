# An edit that was read on a branch is malformed on main

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. It was acknowledged, and could only be dropped.

**Cause.** It spent gaps of a branch's work, which reduction does not know. The node refuses only files that a branch has created.

**Fix.** A work has a receipt of its own among a view's sources, and `plan` refuses an edit for main that needs one. An edit of other lines still lands. A check in the node would have cost every edit a look-up of its parents.

**Test.** `checks/bugs/tests/branches/edit-read-on-a-merged-branch-can-be-kept-on-main.py`.

**Cost.** An operation that is drafted by hand is not checked.
