# A keep leaves the changed line of a move

Area: Decisions

**Found by** a tester of the count by blocks. One edit moves a function and changes a line of it. A keep at its old place leaves that line alone at the new one.

**Cause.** The keep takes out the far end's copies one by one, and only an odd brace shows what is left.

**Fix.** None was tried, and the bug is open.

**Test.** `decisions/keep-against-a-changed-move-leaves-no-stray-line.py`, which is expected to fail.
