# Finding conflicts, and telling their authors

## The problem

A list of conflicts swept the table of files, and then read every conflict of each file that might have one. With 10,000 open on one file, showing one took a second.
That was too slow to poll, so there was a second list that was quick and approximate. Agents polled it.

## Options

| Option | Why not |
|---|---|
| Rows in the table, each with the cuts between which it was open | Cuts are not ordered. A conflict may be open at a cut that this view never passed through. |
| Reduce each file as its pack is applied, so that the index is always exact | One crowded file would then hold up the cut for all. |
| **An index of the present in memory, and for each file the tick at which it was last contested** | Chosen |

A list at any cut takes the index for the files that have not been contested since, and reduces the few that have. So it is exact, and there is only one.
The reducer reports which edits have entered or left a conflict, so keeping the index costs what has changed, and not what is open. Only the ticks are saved. After a restart
the files that were open are looked at again.

The same reports become notices, in a bounded ring. A subscriber keeps one long poll at each node of its region, and is woken only by a notice that names its key.
If the ring has dropped some, or the node has restarted, the answer says so, and the subscriber lists its conflicts once.

## Ticks in place of marks

Both need to know whether a file has changed since a cut. The view used to save a mark four times a second, with its cut and the end of its log, and search those. Now each pack
has a tick, its number in the order of applying, in the same pages as what it depends on. A cut's bounds follow from its last packs. They are exact, take no rows of their own,
and do not depend on there being one log, which is what let each shard have its own.
