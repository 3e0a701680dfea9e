# A file that comes with a shard is looked at

Area: Watches and history

Found by reading the code, while notices were made for gained shards. It was never seen to happen.

**Cause.** The files were queued a moment before their shards were served. A look in that moment passed one over, so its conflicts would have been missing from the index.

**Fix.** The shards are served before the queue is unlocked.

**Test.** None, as it needs a race of two threads within microseconds.

**Cost.** None.
