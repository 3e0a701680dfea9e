# An undo leaves out a line that the undo of merged work had restored

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The line had been rewritten, and the undo of that rewrite did not bring it back.

**Cause.** In the ledger an undo has no vote, and only voids those of its targets. A merged work has no edit in the file, so its undo voided nothing, and nothing spoke for the line.

**Fix.** Such an undo votes for the lines that it brings back.

**Test.** `checks/bugs/tests/branches/undo-restores-a-line-after-a-merged-work-is-redone.py`.

**Cost.** A read of an earlier undo's target, if the file has no edit of that.
