# Half of a held change

Area: Working copies

Found by a tester of working copies and Git. `sync --merge` set a binary aside. The next land had only the other file, and withdrew the whole held
change.

**Cause.** A file that had given way no longer differed from the tree, so it did not count as left out.

**Fix.** The copy notes each such file. The land is refused until it is deleted again or discarded, or its `.yours` is removed.

**On the way.** A random run of two copies found that the note did not follow a later rename, so the refusal named a path that could not be discarded.

**Cost.** The index's state has a new part at its end, written only while it is in use.

**Test.** [`half-a-held-change-replaces-only-half.sh`](../../checks/bugs/tests/copies/half-a-held-change-replaces-only-half.sh),
[`keeping.rs`](../../crates/cli/tests/cli/workdir/keeping.rs).
