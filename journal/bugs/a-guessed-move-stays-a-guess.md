# A guessed move stays a guess

Area: Working copies

Found by a tester of working copies and Git. After `sync --merge`, `sync --discard DIR` deleted a new file that only shared a licence header with a
deleted one.

**Cause.** The sync recorded every likeness as if it were an `ogv mv`.

**Fix.** A sync records only the moves that it needs, and marks them as guessed. A discard leaves the far end of those.

**Cost.** The index's state has a new part at its end, written only while it is in use. The earlier release cannot read the index then.

**Test.** [`discard-keeps-new-files.sh`](../../checks/bugs/tests/copies/discard-keeps-new-files.sh),
[`keeping.rs`](../../crates/cli/tests/cli/workdir/keeping.rs).
