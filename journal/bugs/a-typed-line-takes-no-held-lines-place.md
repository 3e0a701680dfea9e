# A merge by old and new takes no line out of the held edit's other function

Area: Decisions

**Found by** a tester of clients. On a branch, a merge typed a `}` that the held edit also added further down, and that one went in silence. With real code it was 27 of 545 merges, and none of 547 on main.

**Cause.** `attributed` gave the typed line the id of the held one, by its text. The merge then had that id twice, and removed the second.

**Fix.** A line that stands elsewhere in the result lends its id to no typed line. Such a typed line is the decider's.

**Test.** `checks/bugs/tests/branches/merge-by-old-and-new-takes-no-line-out-of-the-held-edits-other-function.py`.
