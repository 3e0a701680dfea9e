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

**Two holes in the first fix.** The note was written after the group's first pack had been acknowledged, so its writer now waits for it. And a read-only folder never got one. A seat with such a folder refuses an empty
directory until `--new-disk` has claimed it. That option exits, so that it cannot be left in a service's command.

**Test.** `checks/bugs/tests/backups/seats-that-start-before-their-volumes-take-no-writes.py`, `emptied-server-is-founded-again-only-if-asked.py`, `first-write-waits-for-the-note-of-it.py`,
`seat-with-a-read-only-folder-founds-nothing-unasked.py` and `token-of-lost-disks-gets-no-empty-tree.py`.

**Cost.** One small file, written once, for which a group's first write waits.

**What is left.** If every folder is copied anew and every disk is empty, no node has anything to go by. Only founding each cluster by a command of its own would close that.
A group that has saved nothing is new on any disk: its packs then raise the alarm of a loss once the volumes are back. A leaf that hands a group's very first pack to a hub does not wait for the hub's note.
