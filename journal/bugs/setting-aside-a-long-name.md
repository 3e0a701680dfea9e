# Setting aside a file with a long name

Area: Working copies

Found by a tester, on the way to another bug. `sync --merge` failed on a clashing binary whose name had 255 bytes.

**Cause.** The name had no room for `.yours`.

**Fix.** It is shortened, between characters.

**Cost.** None that is known; not measured.

**Test.** [`merge-sets-a-long-name-aside.sh`](../../checks/bugs/tests/copies/merge-sets-a-long-name-aside.sh),
[`keeping.rs`](../../crates/cli/tests/cli/workdir/keeping.rs).
