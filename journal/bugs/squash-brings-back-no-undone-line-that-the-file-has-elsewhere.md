# A squash brings back no undone line that the file has elsewhere

Area: Git

**Found by** a tester of the fix for guessed squashes. Ada added a second `return True` to a file, and undid that after an export. Git squashed the export with a message of its own. The import put the line back, with no conflict.

**Cause.** The import makes no guess that would leave out a change which people have taken back, and relied on the search for repeats to hold that change. That search knows lines by their text, so it passes over any that the base has too, or that have no letter or digit.

**Fix.** The import notes each file for which it drops the guess. Git's change to that file is held if it changes a place that people have worked on and left as it was.

**What is left.** If the Git repository no longer has the export, only the search by text applies.

**Test.** `checks/bugs/tests/git/squash-brings-back-no-undone-line-that-the-file-has-elsewhere.py`.

**Cost.** Such a squash needs a decision.
