# Changing a new file that has been decided

Area: Working copies

Found by a tester of working copies and Git. Somebody decided a held change with a new file. Its author then edited, moved or deleted that file before
a sync, and the work was lost or could only be dropped.

**Cause.** A decision keeps a held new file by making another. The copy went on building on the settled creation.

**Fix.** Such a land is refused and asks for `sync --merge`, which adopts the new file, now also after a move.

**Cost.** One refusal, where the land could in most cases have adopted the file itself.

**Test.** [`decided-new-file-can-be-deleted.sh`](../../checks/bugs/tests/copies/decided-new-file-can-be-deleted.sh),
[`decided-new-file-can-be-edited.sh`](../../checks/bugs/tests/copies/decided-new-file-can-be-edited.sh),
[`dropped-new-file-moves-with-its-text.sh`](../../checks/bugs/tests/copies/dropped-new-file-moves-with-its-text.sh),
[`keeping.rs`](../../crates/cli/tests/cli/workdir/keeping.rs).
