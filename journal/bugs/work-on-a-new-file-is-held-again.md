# Undoing a drop holds the work on a new file again

Area: Undo

Found by a tester of the core. A held change had made a file, which someone had edited. The change was dropped, and that was undone. The file was held
again, but the edit was nowhere.

**Cause.** The undo holds such a file again under a new id, and left out every edit that named the old one.

**Fix.** Those edits are signed again after the new file, for its id and on its gaps, with their text credited to its writers.

**Test.** The last case of `checks/bugs/tests/decisions/kept-change-has-later-work-on-its-new-file.py`.

**On the way.** Nothing failed. A file so large that its creation must be cut up has other gaps than its original, so the work on it still cannot follow.

**Cost.** One more operation and round trip for each such edit. The time was not measured.
