# Changing a held new file

Area: Working copies

Found by a tester of working copies and Git. A held new file was edited or moved, and landed again. The next sync deleted it, and keeping it gave an
empty file.

**Cause.** The land withdrew the held creation as an earlier attempt, and built its own edit on that same creation.

**Fix.** A change to a file whose creation is held recalls it, so the file is signed again as a new one, and the old creation is withdrawn. Deleting
it only withdraws it.

**Cost.** The file's whole text is sent again.

**Test.** [`held-new-file-can-be-edited.sh`](../../checks/bugs/tests/copies/held-new-file-can-be-edited.sh),
[`held-new-file-can-be-moved.sh`](../../checks/bugs/tests/copies/held-new-file-can-be-moved.sh),
[`keeping.rs`](../../crates/cli/tests/cli/workdir/keeping.rs).
