# A second kept change finds the file that the first made

Area: Decisions

**Found by** a tester of the core. Keeping two voided changes left the first one's new file in the tree twice.

**Cause.** A held new file is made anew as another file, and the second change still named the old one.

**Fix.** The decision that settled the `Create` says which file it became. Each hunk is made there between the same two lines, and the name is given to that file. If the
first change is still held, it must be decided first.

**Test.** `checks/bugs/tests/decisions/second-kept-change-finds-the-new-file.py`.

**Cost.** Three calls for each such file. If those lines have changed since, the decision is refused.
