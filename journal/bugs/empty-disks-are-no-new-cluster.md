# Seats that started before their volumes were a new cluster

Area: Backups

**Found by** a tester of storage. All seats started on empty mount points, served an empty tree, and acknowledged a land that was gone once the volumes were back.

**Cause.** Only the data directory knew that the cluster had ever run.

**Fix.** A node notes the first pack of one stream of each group in its folder. A start takes that as saved. If no holder has it, that is a lost pack, with the alarm, the refusals and the way out that any has.

| Option | Why not |
|---|---|
| Refuse to start on an empty directory without an option | One replaced disk, which is common and safe, would need a person. |
| A flag that the node has run | It needs its own alarm and its own way to start afresh. And a second start on the empty directory must still see it. |
| Note the whole frontier | It would also find disks that are all old, but writes to `/etc` every few seconds. |
| Take a client's token as proof | Tokens are not signed, so any reader could stop the cluster's writes. |

**Test.** `checks/bugs/tests/backups/seats-that-start-before-their-volumes-take-no-writes.py` and `emptied-server-is-founded-again-only-if-asked.py`.

**Cost.** One small file, written once.

**What is left.** The note is written just after the group's very first pack, not before it is acknowledged. A folder that is read-only, or is copied anew at each start, has none.
