# A file that a later push puts back loses main's edits

Area: Git

**Found by** a tester of pushes, who compared several pushes with one push of their tip in 260 random histories. One differed: a file was moved, and the next push had it at both paths. Main's edits went to the copy.

**Cause.** The push looked for the file at its new path first, and took the old path for a new file.

**Fix.** If the old path has a like file, that is the file, and it is made anew from the base.

**Test.** `checks/bugs/tests/git/file-that-a-later-push-puts-back-gets-mains-edits.py`.

**Cost.** The copy's lines are the pusher's, as after one push.
