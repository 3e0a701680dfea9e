# A visit to a tag keeps unlanded edits

Area: Working copies

Found by a tester of working copies and Git. `sync --at TAG` and then `sync` lost each local edit or delete that equalled the tag's state.

**Cause.** A merge counts an equal change once. That is right going forward, but the way back from a chosen cut then takes the change out.

**Fix.** With `--at`, a file is left on record as it was if the cut has its move, mode, bytes or delete, or if merging back would not give its present
bytes. The same holds for an untracked file that equals the cut's. A file that is wholly as the cut has it holds no other back.

**Cost.** One more merge for each edited file in a `sync --at`. A file with only some of its edits in the cut stays behind, with its companions, and
the sync says so.

**Test.** [`visit-to-a-tag-keeps-edits.sh`](../../checks/bugs/tests/copies/visit-to-a-tag-keeps-edits.sh),
[`keeping.rs`](../../crates/cli/tests/cli/workdir/keeping.rs).
