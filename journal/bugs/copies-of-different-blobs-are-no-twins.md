# Copies of different blobs are no twins

Area: Undo

**Found by** [taking each fix of images out in turn](../evidence-that-replicas-agree.md). No test noticed the fix in the comparison of two edits, and the test that was written for it failed with the fix in place. It was not shown on real processes.

**Cause.** An undo spares what an equal edit has done too. To find such a twin, a trace compared only the blobs that two edits wrote. So two that copied different blobs were equal, and a copy differed from the same blob written anew.

**Fix.** It compares the blob of each line, whether written or copied, as the rule of reduction does.

**Test.** `a_dropped_edit_is_a_twin_only_if_it_has_the_same_blob_whether_written_or_copied`, in `crates/reduce/tests/reduce/rule.rs`.

**Cost.** None. No digest depends on it.
