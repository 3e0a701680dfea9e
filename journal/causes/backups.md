# Causes of bugs: backups

These are the bugs of restores, imports of bundles and [accepting a loss](../../docs/operating.md#when-saved-work-is-lost). The pages call the second half of that command, which saves later work again, a *rescue*.

## Old history was judged as new work

An import goes through admission, which knows today's keys, rules and level. And nodes took an old claim or conflict for a live one, and acted on it.

- [An import passes the old cluster's holds](../bugs/import-passes-the-old-clusters-hold.md)
- [An import passes a raise of the level](../bugs/import-passes-a-raise-of-the-level.md)
- [An import passes a key that was granted again](../bugs/import-passes-a-key-that-was-granted-again.md)
- [A restore and an import keep a change that was landing](../bugs/restore-and-import-keep-a-landing-change.md)
- [A repeated import keeps landed changes](../bugs/repeated-import-keeps-landed-changes.md)
- [An import does not decide lists again](../bugs/import-does-not-decide-lists-again.md)

## A cut means nothing in another cluster

A cut is a set of pack positions, and an import or a rescue makes new packs. Every stored cut then named the wrong thing, or nothing.

- [An import and a rescue keep the ends of packs](../bugs/import-keeps-the-ends-of-packs.md)
- [A branch's conflict can be kept after an import](../bugs/branch-conflict-can-be-kept-after-an-import.md)
- [Merged work can be undone after an import](../bugs/merged-work-can-be-undone-after-an-import.md)
- [A kept file follows an older move after an import](../bugs/kept-file-follows-an-older-move-after-an-import.md)
- [An import of a copy's backup keeps its tags](../bugs/import-of-a-copys-backup-keeps-its-tags.md)
- [Following a restore keeps an unconfirmed land](../bugs/sync-restored-keeps-an-unconfirmed-land.md)

## A loss took more than its own operations

A pack depends on all that its node had seen. Giving one up also gave up later work, and the grants, holds, rules and revocations in it.

- [Accepting a loss spares later sound work](../bugs/accept-loss-spares-later-sound-work.md)
- [An edit that is saved again keeps its hold](../bugs/saved-again-edit-keeps-its-hold.md)
- [A rescue keeps later work when an upgrade's grant is lost](../bugs/rescue-keeps-work-when-an-upgrades-grant-is-lost.md)
- [A lost rule is made again](../bugs/lost-rule-is-told-or-kept.md)
- [A revoked key stays out during a rescue](../bugs/revoked-key-stays-out-during-a-rescue.md)
- [A rescue leaves an admin](../bugs/rescue-leaves-an-admin.md)

## An empty disk passed for the truth

Nodes took the lack of any evidence for proof that a group was new, or that nothing was missing. A mount point looks just like a new disk.

- [Seats that started before their volumes were a new cluster](../bugs/empty-disks-are-no-new-cluster.md)
- [Mounting two late volumes hid what their seats had saved](../bugs/late-volumes-lose-no-write.md)
- [Empty seats vouch for nothing before they have heard their copies](../bugs/backup-is-whole-while-a-region-copies-back.md)
- [A node acknowledged writes to files that had no name](../bugs/a-sync-counts-only-under-its-name.md)
- [A restored cluster misses its data](../bugs/restored-cluster-misses-its-data.md)
- [A lone node misses its newest log](../bugs/lone-node-misses-its-newest-log.md)

## A known loss did not reach every guard

A store's alarm stopped neither writes nor exports, so a good backup could be replaced by a shorter one.

- [A lost pack stops exports](../bugs/export-with-lost-packs-spares-the-backup.md)
- [No work is taken under a damage alarm](../bugs/no-work-is-taken-under-a-damage-alarm.md)
- [Writes stop when every copy is damaged](../bugs/writes-stop-when-every-copy-is-damaged.md)
- [An export at a leaf spares the backup](../bugs/export-at-a-leaf-spares-the-backup.md)
- [A slow export spares a newer backup](../bugs/slow-export-spares-a-newer-backup.md)
- [An export after a loss takes no work out of Git](../bugs/export-after-a-loss-takes-no-work-out-of-git.md)

These cases are examples. The index has [all of this area](../bugs/README.md#backups).
