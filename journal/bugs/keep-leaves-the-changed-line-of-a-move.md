# A keep leaves the changed line of a moved function

Area: Decisions

**Found by** a tester of keeps. A function was moved with one line changed. A keep at its old place took the move back, and left that line alone at the far end.

**Cause.** The far end was taken out line by line, by the texts that came back.

**Fix.** The keep is refused if a line of the same writer would stay among those that go, or under their head.

**Test.** `decisions/keep-against-a-changed-move-leaves-no-stray-line.py`.

**Cost.** Such a conflict needs a merged file.
