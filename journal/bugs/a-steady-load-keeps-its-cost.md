# A steady load falls behind by itself

Area: Crashes and limits

**Found by** a tester of long runs, in a small model of the peak. The patches that were reduced for each operation tripled in two minutes.

**Cause.** Tracks had a quarter of the cache, and shared that with their earlier versions, while the images' part stood mostly empty. A track that was dropped was rebuilt from an old checkpoint, and not saved.
A checkout replayed or rewound each file that had changed since its cut. A digest left the track of each file that it had loaded.

**Fix.** [One budget for all, and a history of texts](../one-cache-and-past-texts.md).

**Test.** `crates/view/tests/view/caches.rs` counts each cause. `checks/bugs/tests/limits/steady-load-keeps-its-cost-as-history-grows.py` is the model, and is run by hand.

**Cost.** Each edit's text is compressed once more, and kept for some minutes.
