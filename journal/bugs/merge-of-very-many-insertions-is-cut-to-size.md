# A merge of very many insertions is cut to size

Area: Branches and review

**Found by** a tester of the fixes to branches. A branch with 90,000 separate new lines in a file could not be merged, as a part had over 8 MiB.

**Cause.** An edit was cut up by the size of its text and spans, without its credits.

**Fix.** None yet. With the credits counted in `Packer`, no part was refused, but the node gave no answer to the merge within 30 seconds. Why was not found. A quick refusal is better than that, so the attempt was taken out.

**Test.** `checks/bugs/tests/branches/merge-of-very-many-insertions-is-cut-to-size.py`, which is expected to fail.

**Cost.** None.

**Also open.** The time of such a merge grows with the square of its insertions. In a protected file, the tester timed 30,000 at 10 to 12 seconds, against 4 to 6 at `cc6d4fb0`. One run of 90,000 ended unconfirmed, where that commit took 90 seconds. Reading `branch/net.rs` and `predict.rs` gave no cause, and nothing was profiled. It has no script.
