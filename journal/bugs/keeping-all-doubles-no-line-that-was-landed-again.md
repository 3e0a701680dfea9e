# Keeping all doubles no line that was landed again

Area: Decisions

Found by a tester who ran the main job under faults. 4 of 4,148 lines were in the tree twice. That record is gone, so this is one way to get such
lines, and may not be the only one.

**Cause.** A working copy that lands held work again writes new lines, and withdraws the old ones. A decision that was signed before the withdrawal,
or an undo of it, offers the old ones beside the new, and keeping all goes by who wrote a line.

**Fix.** A block that comes back from a settled edit is left out if all of it stands in that place, as later lines of the same author. Blocks of open
edits are never compared, so two equal entries stay two.

**Test.** `checks/bugs/tests/decisions/keeping-all-doubles-no-line-that-was-landed-again.py`.

**On the way.** Crediting the new lines to the held edit would give them one identity, but a credit lends depth, with which a second land could
displace its rival. Comparing line by line would take a `}` out of a different block. So a block that its author changed before landing it again is
still kept whole, beside the new one, as the conflict shows it.

**Cost.** None: it is the client's planning.

## When both lands are held

A stale second land is a plain edit, sent with a plain drop of the first. Somebody who kept the first at that moment beat the drop, and keeping the second then doubled the lines. The rule above did not apply, as the second was open.

| Option | Why, or why not |
|---|---|
| Send the stale land as a claim too | Tried, and it still doubled. A saved claim is in a conflict before the withdrawal counts, and a keep that loses stays open with its lines. No order of sending ends that. |
| Credit the second's lines to the first | It lends depth, and blame and undo would name a withdrawn operation. Not built. |
| Compare open blocks of one author by text | Two equal lines that one key has meant would become one. Not built. |
| **The land names what it replaces, and a decision pairs their equal runs** | It works in any order, and needs no new format. |

The label is `ogv.replaces`, and the pairing is in `edit/src/deciding/replaced_lands.rs`. It names edits, and not operations: by operation it would take a line for its equal in another file of the same `--each-file` land, which had landed and was not replaced.
A decision reads the label only if one key has written a held line's text in two operations. A merge tool is not told of twins, and a third land names only the second.

**Tests.** `stale-land-and-a-keep-double-no-line.py` races. `two-lands-that-are-both-kept-double-no-line.py` has each order with no race.

## When the first land was decided already

A copy forgot its held land once that was decided, even if a drop or an undo had left its lines among the local changes. The next land then named nothing, and the first could still be held again and kept.
The copy did record such lines, for its merges. A land now names those edits too while it has one of their lines. If they are back in the tree since the last sync, it is refused: a line in another place, or a list's entry, would meet no conflict.
The test is `land-after-a-decision-and-its-undo-doubles-no-line.py`.
