# A merge of very many insertions is cut to size

Area: Branches and review

**Found by** a tester of the fixes to branches. A branch with 90,000 separate new lines in a file could not be merged, as a part had over 8 MiB.

**Cause.** An edit was cut up by the size of its text and spans, without its credits.

**Fix.** `Packer` counts the credits. A first try at that was taken out, as the node then gave no answer within 30 seconds, and reading found no cause. A profile did: `apply_from` asked for each line of the file whether any of the edit's pieces is a copy, which was 92% of the client's time and 78% of the node's. It now asks once.

**Test.** `checks/bugs/tests/branches/merge-of-very-many-insertions-is-cut-to-size.py`, `checks/bugs/tests/branches/protected-merge-of-many-insertions-is-confirmed.py`.

**Cost.** None.
