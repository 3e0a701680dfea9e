# A change over a large directory can be kept

Area: Decisions

**Found by** a reader of the code. A file at the path of a directory of 1,200 files was refused for good, as "someone else changed the same lines".

**Cause.** Only the first 1,000 were read.

**Fix.** Up to 10,000 are. Past that, the refusal names the limit and the way on.

**Test.** `checks/bugs/tests/decisions/change-over-a-large-directory-can-be-kept.py`.

**Cost.** A listing of that conflict reads up to ten times as many files. Not measured.
