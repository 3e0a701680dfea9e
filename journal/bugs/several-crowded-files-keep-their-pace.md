# Several crowded files keep their pace

Area: Crashes and limits

**Found by** a tester of sizes. With eight crowded files on one node, a held edit came to cost 25 times as much.

**Cause.** One crowded track was let stay whatever it weighed. Several put each other out, and each edit then built its file's track again.

**Fix.** Tracks may use the whole cache, and a crowded track's conflicts count as at most a thirty-second of it. If the node is short of memory, they count in full.

**Test.** `checks/bugs/tests/limits/several-crowded-files-keep-their-pace.py`, which now counts the patches that are reduced for a held edit. Without the fix they go from 4 to 57.
`crates/view/tests/view/caches.rs` has the same with no node.

**Cost.** The conflicts of files that are being edited may take more memory than the cache counts: about 3 KB each.
