# A keep loses no line that was moved from another file

Area: Decisions

**Found by** a tester of lines. One change moved a function from `q` to `p`. Keeping a stale edit of `p` left it in neither.

**Cause.** Moves were looked for in one file's view only.

**Fix.** A keep reads what the rival's change, or a later writer's, removed from its other files, or deleted with them. Such a line stays, and the result names it.

**Test.** `checks/bugs/tests/decisions/keep-loses-no-line-moved-from-another-file.py`.

**Cost.** Keeping a side against a change to several files reads all the lines that the change removed.
