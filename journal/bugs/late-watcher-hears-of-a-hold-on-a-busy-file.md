# A late watcher hears of a hold on a busy file

Area: Watches and history

Found by a tester. After a restart and 600 more edits of the file, a watch from an old token no longer told that an edit had been held and released.

**Cause.** The replay stepped through only the last 512 links, and older holds were known only from notices in memory.

**Fix.** [Notices are stored](../no-watch-replays.md). The bound remains for a token from before every view of the shard was built.

**Test.** `checks/bugs/tests/watches/late-watcher-hears-of-a-hold-on-a-busy-file.py`.

**Cost.** None of its own.
