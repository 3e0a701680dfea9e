# Landing again before a sync

## The problem

A working copy signs each change against the file's gaps at the cut where it last saw the file. After a land there
may be no such cut: the edit was held, or it merged with work that the copy has not synced. The file on the disk is
then a version that the tree never had. The next land must not undo the rival, and must not say the first edit twice.

## Options

1. **Have `land` rewrite the file to the tree's version.** Not built. A script or an editor that writes the file again
   from its own memory would then undo the unseen work, as a clean edit with no conflict.
2. **Keep the landed bytes, and merge the next change onto the tree** three ways. If that clashes, merge it onto the
   version last seen; if that clashes too, sign the whole file against that version. Built first, and it passed every
   story test. A random test, in which two copies insert unique lines and land or sync at random, failed on its second
   seed: two lines came out twice. The last fallback repeated hunks that had already applied, and `decide --all` kept
   both. My wrong guess was that this fallback would be rare and harmless. One clashing hunk sends the whole file there.
3. **Apply the landed edits to the view that was last seen.** This gives the real gaps of the version on the disk, so
   the next edit holds only what is new, and contends with exactly what it touches. Chosen. It passed the same test on
   40 seeds (three run each time). It also needs no saved copies of files, as the edits are fetched by id.

## The one special case

With option 3 alone, changing held lines again would build on the held edit. That is a private chain: its depth would
displace the rival, just because the loser edited twice. So a held edit that the change would build on is left out of
the view. The new edit says it again with more, at the same depth, and a second operation drops the old one. The drop
cannot share an operation with the new edit, because naming the old one as a parent lends its depth.

The drop was first sent after the new edit. A test that reads the conflict at every cut of such a land counted 2, 3 and 2
contenders: in the middle one both attempts were open, and `decide --all` would keep both. Now the two are signed and saved
together, and the drop is acknowledged before the new edit is sent, which gives 2, 0 and 2. One batch for both was weighed, but
a node admits a batch's operations in no fixed order. That order [lost work, and has since been changed](bugs/a-replacement-goes-first.md).

## Saying a line again was the fault

Two races were left, both found by reading. Someone could absorb the old attempt between the read and the drop, and a reader on another
node could have the new edit without the drop. A test of the first, which signs a decision, lands again and then sends the decision, gave
`a b x y y z`. No order of two operations closes them: the new edit and the old each *wrote* `y`, and keeping all goes by who wrote a line.

| Option | Why not |
|---|---|
| Keeping all compares text | Two agents' equal lines, such as `end`, are different lines |
| The new edit copies the old one's lines, or settles it | Either makes the old one a parent, and its depth then displaces the rival |
| **The new edit builds on the old, and also keeps the rival** | Chosen |

An edit that needs two rivals can never apply, however deep it is, so it waits in their conflict. It is one operation, and writes only what
is new. The decisions for held chains were there already. The cost is one more contender for each land, so `--keep NAME` now means the end of
that author's chain. And taking back only the contested hunk no longer lets the other hunks apply by themselves: that takes a decision.

The drop stays for a change that leaves no line of the old attempt, such as another value, a binary or a name. Nothing can double there.

## A held change to several files

Such a change is withdrawn whole or not at all. At first, a land that replaced only some of its edits built on the old ones, as above. That gave two conflicts.
A test kept the second: the tree got both files of a rename, and lacked the module that the first land had added. Refusing such a land was safe, but left a
person stuck: `sync --merge` brought nothing back, as the index said that the work had landed, so the only way on was to decide untested text.

One step now serves both. A *recall* sets the index back to each file's version without its held edits, and touches no file. The work is then a local change like any other, so
`status`, `diff`, `sync --merge` and `--each-file` needed nothing new. The special case that kept changes whole while drafting is gone.

The old attempt could be dropped at the recall, or by the land that replaces it. The first is simpler, but the work would then be only on one disk, and a
discard would lose what had been acknowledged. So it stays held, and someone may take it meanwhile. The land therefore goes out only once its withdrawal is published.

A decision that keeps a held new file makes another file with its bytes. A sync then found the user's file gone from the tree and in the way of the new one.
It now takes the two for one file if the new one has the same path and bytes, and credits the old.

All of this is in `repo/src/copies/unsynced.rs`, which knows nothing of disks.

## What is left

After deciding for your own edit, changing the same lines before a sync makes a needless conflict, if the tree's file
also differs elsewhere. Nothing is lost.
