# A view that is built again tells no old news

Area: Watches and history

**Found by** a second reader of the mailbox, before any release had it. A node lost its disk, and Rust's `watch_for` then told of 6 of the 12 edits that were held before the watch began.

**Cause.** A view makes notices while it is being built, of all its files' past. Each carries the cut at which it was made, which is newer than the watcher's. The mailbox passed them on as news.
Watches that go on from a token each time were right, since they use the mailbox only to wake up.

**Fix.** What a view had made before it was first asked only tells its addressee that a shard may have news. The client has that worked out from its own cursor.

| Not chosen | Why |
|---|---|
| Forget a view's notices when it begins to serve | It serves before it has looked at all its files, so old notices still follow. |
| Call the whole backlog a gap | Under load there always is one, so each failure would make every watcher of the region catch up. |

**Test.** `a_watcher_hears_nothing_from_before_its_start_when_a_node_loses_its_disk`, in `crates/sim/src/stories/watches.rs`. No script can show it, as no other interface has this kind of watch.

**Cost.** One more call when a mailbox turns to another view, and one catch-up for each watcher who has a notice in that view's backlog.
