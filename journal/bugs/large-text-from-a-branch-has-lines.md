# Large text from a branch has lines

Area: Branches and review

**Found by** a tester of branches. A text of 8 MB that was added on a branch came to main as a blob.

**Cause.** A new file that did not fit one operation was made a blob.

**Fix.** It is created with its first lines, and later works append the rest. That alone would have let half a file be merged, so the works of a change say how many they are, and are stuck until all have arrived.

**Test.** `checks/bugs/tests/branches/large-text-from-a-branch-has-lines.py`, `checks/bugs/tests/branches/large-text-on-a-branch-is-one-change.py`.

**Cost.** While a large land arrives, or after its client is killed, the branch shows conflicts. A file with one line of several MiB is still a blob.
