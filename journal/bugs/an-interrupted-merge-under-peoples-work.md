# An interrupted merge under people's work

Area: Git

Found by a tester of working copies and Git. An import was killed within a merge, someone renamed or edited one of its files, and the next import
undid the rename or cut the file down to one line.

**Cause.** The side commits were undone in every file, whatever had been built on them.

**Fix.** A file that people have touched since stays. It is treated like one that an export has brought: what Git does to it is measured from the side
commit that it has.

**Cost.** One read of history for each file of an interrupted merge.

**Test.** [`resumed-import-keeps-an-edit.sh`](../../checks/bugs/tests/git/resumed-import-keeps-an-edit.sh),
[`resumed-import-keeps-a-rename.sh`](../../checks/bugs/tests/git/resumed-import-keeps-a-rename.sh), [`paths.rs`](../../crates/git/tests/git/paths.rs).
