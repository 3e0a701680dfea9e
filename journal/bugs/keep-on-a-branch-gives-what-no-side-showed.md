# A keep on a branch gives what no side showed

Area: Branches and review

**Found by** a tester of decisions. With two rivals, a keep gave half of each side. Another brought back a line that had come and gone since the held author's read.

**Cause.** The listing compares the held author's version with the file as it is. The keep was made against the file from just before its first rival, and won only narrowly against later ones.

**Fix.** If that would bring a line which neither version has, or a second rival has replaced lines in another stretch, the side takes the place of all that the listing shows.

**Test.** `branches/keep-on-a-branch-takes-the-place-of-each-rival.py` and `keep-on-a-branch-brings-back-no-line-that-no-side-shows.py`.

**Cost.** Two more diffs of the file.
