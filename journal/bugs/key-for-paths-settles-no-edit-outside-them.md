# A key settles no edit outside its paths

Area: Keys

**Found by** a tester of the gate. An edit of `docs` named another's edit of `src` in `settles`, which took that off the branch.

**Cause.** On a branch an edit can settle those of any file, and admission looked only at its own.

**Fix.** Admission lays the branch's names with and without the work (`node/src/ingest/work_paths.rs`). The key must be able to write every file that the work edits, settles an edit of, or moves, at its path on the branch. Unless it is a release line, the path on main counts too. Laying is unchanged, so no tag's tree is.

**Test.** `checks/bugs/tests/keys/key-for-paths-settles-no-edit-outside-them.py`.

**Cost.** A node reads the whole branch for each work of a key that is limited to paths. Not measured.
