# A copy of one of two blobs gives that blob

Area: Crashes and limits

**Found by** a tester of views. A decision copied the first of a held edit's two blobs. Every node served the second, a replay had the first, and the self-audit threw each view away.

**Cause.** A track kept one blob for each edit, and the last hunk's overwrote the others.

**Fix.** It keeps blobs by their line. To refuse such an edit at admission would have left saved ones wrong.

**Test.** [`copy-of-one-of-two-blobs-gives-that-blob.py`](../../checks/bugs/tests/limits/copy-of-one-of-two-blobs-gives-that-blob.py), and the wide histories of `crates/reduce/tests/reduce/random.rs`.

**Cost.** Checkpoints have a new format. Views are rebuilt once, as those of 0.4.0 may hold the wrong bytes.
