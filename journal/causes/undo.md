# Causes of bugs: undo

An [undo](../../docs/conflicts.md#ogv-undo) takes back what is left of an operation, and spares later work. For that it must know why each line is, or is not, in the file.

## What changed no line left no record

An edit can want a line out that is gone already, and a decision can keep a line that is there already. Neither leaves a mark, so a later undo overrode them.
Undos now record their targets, and [trace](../undo-by-trace.md) every edit that has a say in a line.

- [Lines that were undone stay out](../bugs/undone-lines-stay-out.md)
- [A line stays for a second decision that wants it](../bugs/line-stays-for-a-second-decision.md)
- [A line that a kept delete removed too stays out](../bugs/line-that-a-kept-delete-removed-too-stays-out.md)
- [A second undo leaves out what the first did](../bugs/second-undo-leaves-out-what-the-first-did.md)
- [A second undo spares a later decision](../bugs/second-undo-spares-a-later-decision.md)
- [An undo sees what left no mark at its lines](../bugs/undo-sees-the-latest-edits.md)

## The look back had a limit

To stay quick, an undo read only a file's last 256 edits, or those near its lines. Whatever lay beyond was taken not to exist, and the answer was wrong with no warning.

- [An undo spares a line that was kept 300 edits ago](../bugs/undo-spares-a-line-kept-300-edits-ago.md)
- [A line that a kept rival removed stays out after 300 edits](../bugs/line-that-a-kept-rival-removed-stays-out-after-300-edits.md)
- [A late undo does not double a line](../bugs/late-undo-does-not-double-a-line.md)
- [An undo traces only the undos that left a mark](../bugs/undo-traces-only-undos-that-left-a-mark.md)

## An edit that is held again is a copy

Undoing a decision cannot unsettle an edit, so it signs a copy. A copy has another id and signer, and a new file's copy is another file. Every rule that followed the original had to learn to follow the copy.

- [An edit that is held again is its author's](../bugs/edit-held-again-is-its-authors.md)
- [Undoing an edit drops the copy that an earlier undo holds](../bugs/undo-drops-the-copy-that-was-held-again.md)
- [An undo follows a change that is held again](../bugs/undo-follows-a-change-that-is-held-again.md)
- [Undoing a drop holds a chain of edits again as a chain](../bugs/undone-drop-keeps-a-chain.md)
- [An undone removal stays undone when its keep is redone](../bugs/undone-removal-stays-undone-when-its-keep-is-redone.md)
- [A new file stays held when its decision is undone twice](../bugs/new-file-stays-held-when-its-decision-is-undone-twice.md)

## A line that is gone has no place

A restored line must go back among neighbours that may have gone and returned themselves. Placing it by the nearest ones gave the wrong order.

- [Deleted neighbours come back in their order](../bugs/deleted-neighbours-return-in-order.md)
- [A line returns in order with its old neighbours](../bugs/line-returns-in-order-past-later-lines.md)
- [Lines return around a kept block as its writer had them](../bugs/lines-return-around-a-kept-block.md)
- [Undoing the newest edit first keeps the order of lines](../bugs/newest-first-keeps-the-order.md)
- [Restored lines keep their order beside a decision's](../bugs/restored-lines-keep-their-order.md)

## Moves, names and dates were guessed

A moved line is a new line, a file's name is judged apart from its lines, and stamps were used to tell which came later. A wrong clock or a second move defeated each guess.

- [A line that is moved twice is doubled](../bugs/a-line-that-is-moved-twice-is-doubled.md)
- [An undo brings back an undone line that was moved](../bugs/undo-brings-back-no-undone-line-that-was-moved.md)
- [The undo of a join gives the path back to the file that had it](../bugs/undo-of-a-join-gives-the-path-back-to-its-holder.md)
- [The undo of a move takes a new file back after a clock's step](../bugs/undo-of-a-move-after-a-clocks-step.md)
- [Undoing a restore spares others' lines, whatever the clocks say](../bugs/undo-of-a-restore-spares-others-lines.md)
- [A taken path does not stop the undo of a file's lines](../bugs/taken-old-path-does-not-stop-lines.md)

These cases are examples. The index has [all of this area](../bugs/README.md#undo).
