# A limited key blocks no branch that has moved its file

Area: Keys

**Found by** a tester of branches. A key for `docs` edited a file that the branch had moved to `src`, and the merge was refused for that.

**Cause.** Admission judged a work by its files' paths on main.

**Fix.** Admission lays the branch's names with and without the work (`node/src/ingest/work_paths.rs`). The key must be able to write every file that the work edits, settles an edit of, or moves, at its path on the branch. Unless it is a release line, the path on main counts too. Laying is unchanged, so no tag's tree is.

**Test.** `checks/bugs/tests/branches/key-for-paths-blocks-no-branch-that-moved-its-file.py`.

**Cost.** A node reads the whole branch for each work of a key that is limited to paths. Not measured.
