# Seats that started before their volumes were a new cluster

Area: Backups

**Found by** a tester of storage. All seats started on empty mount points, served an empty tree, and acknowledged a land that was gone once the volumes were back.

**Cause.** A start took the lack of any evidence for proof that the group was new.

**Fix.** Only an admin's word founds a group: `ogv node --new-disk` marks a data directory and exits, and a group begins on most seats' marks. Any other empty disk waits for a holder that knows of that beginning.
The mark is on the volume, so it is missing just when the volume is. `serve` and `cluster up` make it as they create the repository, and `plan` does not, since a copy of the folder would carry it.

A mark that was made before the volume was mounted stayed beneath it, and founded the group again at a late mount. So `--new-disk` also writes the mark's random number into the node's folder, and an older mark then counts for nothing.

**The first fix was wrong,** and took two rounds. Each node noted a saved pack in its folder, `saved.toml` (`1cd1b3a1`, `f17ccd9f`). That kept the guess, and only added evidence against it, so each place without the evidence was a hole:
the group's first write, a leaf that did not wait for its hub's note, a read-only folder, a fresh copy of the folders, the first start after 0.5, and a group that had saved nothing. The note, and the wait for it on the way of every write, are gone.

| Option | Why not |
|---|---|
| Refuse any empty directory without an option | One replaced disk, which is common and safe, would need a person. |
| One marked seat founds the group | The other two could be on their mount points, and are a majority. |
| Ask for marks whenever most seats are empty | A lost region with `regional` placement comes back from its copies today, with no person. |
| A `cluster init` that calls the running nodes | It is one command and not one a machine, but it founds on whatever they have started on, and needs a call that a `starting` node answers. |
| A flag in the layout | The layout is in every copy of the folder. |
| Take a client's token as proof | Tokens are not signed, so any reader could stop the cluster's writes. |

**Test.** `crates/store/tests/store/founding.rs`, and in `checks/bugs/tests/backups`: `seats-that-start-before-their-volumes-take-no-writes.py`, `seats-with-fresh-folders-take-no-write-on-empty-disks.py`, `emptied-server-is-founded-again-only-if-asked.py`,
`server-that-has-saved-nothing-takes-no-write-on-an-empty-disk.py`, `seat-with-a-read-only-folder-founds-nothing-unasked.py`, `mark-beneath-a-mount-founds-nothing.py` and `token-of-lost-disks-gets-no-empty-tree.py`.

**Cost.** One more step when a machine is set up.

**What was left.** Seats on their mount points beside a holder that has the packs copied from it, and then saved writes alone. [That has a page of its own](late-volumes-lose-no-write.md).
