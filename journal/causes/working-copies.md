# Causes of bugs: working copies

A [working copy](../../docs/working-copies.md) sees only files, which any program may change at any moment.

## A difference on disk is not always an edit

A land took whatever differed from its index for the user's wish. A stale buffer, a Git checkout, a slow save or a sandbox's mask then reverted or deleted other people's work.

- [An older version of a file comes back, and a land reverts a colleague](../bugs/an-older-version-comes-back.md)
- [A land took what Git had put back from its index or from another branch](../bugs/git-switch-back-reverts-nothing-in-silence.md)
- [After two commits, a land took what Git had put back](../bugs/git-checkout-after-two-commits-reverts-nothing-in-silence.md)
- [A land during a slow save deletes the file](../bugs/land-during-a-slow-save-deletes-nothing.md)
- [A working copy in a sandbox is not what it seems](../bugs/a-working-copy-in-a-sandbox.md)
- [A write through a mapping](../bugs/a-write-through-a-mapping.md)

## A plain move is a guess

The disk does not record renames. Pairing files by likeness moved the wrong one, or carried a secret out from under its ignore rule.

- [A guessed move stays a guess](../bugs/a-guessed-move-stays-a-guess.md)
- [Empty files are no evidence of a move](../bugs/empty-files-are-no-evidence.md)
- [A secret is no move of its template](../bugs/a-secret-is-no-move.md)
- [A tracked `.env` that moves with its directory](../bugs/a-tracked-secret-that-moves.md)
- [An ignored file that is renamed before any command sees it](../bugs/ignored-file-moved-to-another-name.md)
- [Withheld files follow their directory](../bugs/withheld-files-follow-their-directory.md)

## Held work is both in the files and in a conflict

After `sync --merge`, a held change is a local one again, while others can still decide it. Withdrawing it too early lost it, and too late doubled it. The replacement is now saved first.

- [A replacement is saved before held work is withdrawn](../bugs/a-replacement-goes-first.md)
- [A refused land withdraws nothing](../bugs/a-refused-land-withdraws-nothing.md)
- [A decision during a second land doubles no line](../bugs/decision-during-a-second-land-doubles-no-line.md)
- [A kept land after a decision](../bugs/a-kept-land-after-a-decision.md)
- [A copy has its own line twice, if a drop is reversed](../bugs/dropped-line-that-comes-back-is-there-once.md)
- [What a copy takes back leaves its held change](../bugs/what-a-copy-takes-back-leaves-its-held-change.md)

## The index claimed more than the files had

A token said that the copy was at a cut, although a sync had left a file, or the token had come from a mere read. Later syncs and conditions trusted it.

- [The token of the files](../bugs/the-token-of-the-files.md)
- [`--if-unchanged` after a sync that was cut short](../bugs/if-unchanged-after-a-cut-short-sync.md)
- [A path that a partial clone begins to follow](../bugs/a-path-that-a-clone-begins-to-follow.md)
- [A mistyped token is not kept](../bugs/a-mistyped-token-is-not-kept.md)
- [A working copy kept the bytes of a replica that an upgrade had mended](../bugs/copy-gets-the-tree-that-an-upgrade-mended.md)
- [A discard of nothing changes no later sync](../bugs/a-discard-of-nothing.md)

## A sync merged as Git does

Git counts two equal changes once, and trusts the shortest diff. ogv promises otherwise, and the sync had to learn each guard that a land had.

- [A sync counts no equal edit once](../bugs/sync-counts-no-equal-edit-once.md)
- [A merge puts no edit into a swapped record](../bugs/merge-puts-no-edit-into-a-swapped-record.md)
- [A merge marks a line that both sides moved](../bugs/merge-marks-a-line-that-both-sides-moved.md)
- [A visit to a tag keeps unlanded edits](../bugs/a-visit-to-a-tag-keeps-edits.md)

## File systems have more states than the tests had

Permissions, links, pipes, long names, full disks and power cuts each broke a step that assumed an ordinary file.

- [A power cut after a land empties no file](../bugs/power-cut-after-a-land-empties-no-file.md)
- [A sync keeps a file's access list](../bugs/sync-keeps-a-files-acl.md)
- [Another user's open file](../bugs/another-users-open-file.md)
- [A land passes a pipe in a file's place](../bugs/land-passes-a-pipe-in-a-files-place.md)
- [Setting aside a file with a long name](../bugs/setting-aside-a-long-name.md)
- [A land on a full disk](../bugs/a-land-on-a-full-disk.md)

These cases are examples. The index has [all of this area](../bugs/README.md#working-copies).
