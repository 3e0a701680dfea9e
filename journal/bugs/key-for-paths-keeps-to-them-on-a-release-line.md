# A key keeps to its paths on a release line

Area: Keys

**Found by** a tester of the gate. A key for `docs` edited `src/setup.py` on a release line, as main had moved that to `docs`.

**Cause.** Admission judged a work by its files' paths on main.

**Fix.** Admission lays the branch's names with and without the work (`node/src/ingest/work_paths.rs`). The key must be able to write every file that the work edits, settles an edit of, or moves, at its path on the branch. Unless it is a release line, the path on main counts too. Laying is unchanged, so no tag's tree is.

**Test.** `checks/bugs/tests/keys/key-for-paths-keeps-to-them-on-a-release-line.py`.

**Cost.** A node reads the whole branch for each work of a key that is limited to paths. Not measured.
