# Keeping a copy's last land gives its file

Area: Decisions

**Found by** a tester who followed up a suspicion. After three held lands of one copy, no contender had its file.

**Cause.** The third land touched only the first, and nothing said that its author had the second too.

**Fix.** A land that waits also `keeps` the held edits of that conflict which the copy has. Keeping it takes those, and `--keep NAME` means it.

**Test.** `checks/bugs/tests/decisions/thrice-landed-copy-is-one-contender.sh`.

**Cost.** One reference for each such edit. Conflicts that were saved earlier lack them.
