# A conflict that is larger than one frame can be decided

Area: Large text

**Found by** a tester who followed up a suspicion. A held rewrite of 12 MB in a file of 25 MB could not even be dropped.

**Cause.** The lines, the sides and what stands each had a budget, and those added up to more than a frame. The whole call then failed, and not the one file, so the
client did not go on in ranges.

**Fix.** A node measures each file's answer, and refuses that file alone. The budget for sides is 40 MiB, and counts the edits that they refer to.

**Test.** `checks/bugs/tests/large/conflict-over-one-frame-can-be-decided.py`.

**Cost.** One more pass over the last answer of a read, to measure it. Not measured.
