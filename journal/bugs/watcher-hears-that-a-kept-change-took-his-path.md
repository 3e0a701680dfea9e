# A watcher hears of a held change that wants his path

Area: Watches and history

**Found by** a test of the notices of decisions. A held delete of an author's file, or a held change that wanted its path, was listed under `--mine`, but made no notice `contested`.

**Cause.** Notices went only to rivals on the held edit's own track.

**Fix.** Notices and lists now find the edits in the way by the same code.

**Test.** `checks/bugs/tests/watches/watcher-hears-that-a-kept-change-took-his-path.py`.

**Cost.** A look at its path for each name of a held change.
