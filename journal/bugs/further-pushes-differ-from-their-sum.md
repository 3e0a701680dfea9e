# Further pushes differ from their sum

Area: Git

**Found by** a tester of the fix that made a later push further work, before it was released. A secret passed in a file that an earlier push had made. A directory's move that was taken back still moved others' files.
Lines that were put back became the pusher's and clashed with main, and so did a corrected entry of a list.

**Cause.** Each push was judged and laid as a step from the last, where the manual promises the difference from the base.

**Fix.** The guard judges each changed file against the base. A file that gets lines back is made from the base. In the other two cases the push [replaces the earlier ones](../further-pushes.md).

**Test.** `checks/bugs/tests/git/second-push-lands-no-secret-in-a-file-that-the-first-made.py`, `checks/bugs/tests/git/directory-move-that-a-later-push-takes-back-moves-no-file.py`, `checks/bugs/tests/git/lines-that-a-later-push-puts-back-are-not-the-pushers.py`, `checks/bugs/tests/git/entry-that-a-later-push-corrects-clashes-with-nothing.py`.

**Cost.** Such a push gives new ids, as a forced one does.
