# A change is kept only once its deleted file can have its path

Area: Whole changes

**Found by** a tester of clusters. Keeping a change to two files landed one, while the other waited for a path that had been taken since its delete.

**Cause.** A decision lets a file that it brings back wait for its path, and did so even when that file was one of several.

**Fix.** With several files, the decision is refused until the path is free. A path that is taken in the moment between that check and the claim's look still leaves the file waiting, in a conflict.

**Test.** [`decision-on-a-taken-path-is-whole.py`](../../checks/bugs/tests/whole/decision-on-a-taken-path-is-whole.py), `crates/client/tests/lines/paths.rs`.

**Cost.** None in calls.
