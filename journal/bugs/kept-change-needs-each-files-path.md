# A kept change needs each file's path

Area: Decisions

Found by the simulator. One file of a held change had since lost its path to another. Keeping the change put only the rest of it in the tree.

**Cause.** Any edit may go to a file that waits for its path, and a decision took that leave too.

**Fix.** A decision on several files is refused until that conflict is decided. The same run showed an error that called an unsaved decision
confirmed, with an id of zeros: it now names only what was saved.

**Test.** `a_change_is_kept_only_once_each_of_its_files_has_its_path` in `crates/client/tests/lines/paths.rs`.

**On the way.** Nothing failed.

**Cost.** The path must be decided first.
