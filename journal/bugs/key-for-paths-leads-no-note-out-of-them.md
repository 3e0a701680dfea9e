# A key's note on a branch leads nowhere outside its paths

Area: Keys

**Found by** a tester of the gate. A note that was built by hand took a file from `docs` to `src` on a release line.

**Cause.** Only main's edits had their notes' targets checked.

**Fix.** Admission lays the branch's names with and without the work (`node/src/ingest/work_paths.rs`). The key must be able to write every file that the work edits, settles an edit of, or moves, at its path on the branch. Unless it is a release line, the path on main counts too. Laying is unchanged, so no tag's tree is. Checking in `Grant::permits` was not chosen, as `verify` would then refuse stored history.

**Test.** `checks/bugs/tests/keys/key-for-paths-leads-no-note-out-of-them.py`.

**Cost.** A node reads the whole branch for each work of a key that is limited to paths. Not measured.
