# Git's delete of a file that an export converted

Area: Git

Found by a tester, on the way to another bug. A file with CRLF endings, or one in LFS, was exported and merged. Git deleted it, and the import kept it.

**Cause.** Git's version was compared with the file's bytes, which the export had converted, so the delete seemed to meet an edit.

**Fix.** A delete also applies if Git's version is the file without its CRs, or the pointer to its contents.

**Cost.** A file in LFS is read once to hash it.

**Test.** [`delete-of-an-exported-crlf-file-is-imported.sh`](../../checks/bugs/tests/git/delete-of-an-exported-crlf-file-is-imported.sh),
[`paths.rs`](../../crates/git/tests/git/paths.rs).
