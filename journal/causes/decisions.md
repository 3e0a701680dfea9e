# Causes of bugs: decisions

A [decision](../../docs/conflicts.md) turns a conflict's sides into one new file. Its bugs lost a line, doubled one, or changed something that the decider had not been shown.

## A moved line has no identity

A move is stored as a removal and an insertion, so a decision can only guess at it by text. Each guess that saved one line cost another: an equal line elsewhere passed for the moved one.
The answer in the end was to [count the lines](../counting-a-decisions-lines.md) of the result, and to refuse when they do not add up. [Moves between files](../moves-between-files.md) needed a second count.

- [Keeping a side takes its rival's move back at both ends](../bugs/keeping-takes-a-move-back-at-both-ends.md)
- [Keeping all doubles a line that both sides moved](../bugs/keeping-all-doubles-no-line-that-both-moved.md)
- [A keep loses no moved line whose text the file has twice](../bugs/keep-loses-no-moved-line-that-the-file-has-twice.md)
- [A keep loses no line that was moved from another file](../bugs/keep-loses-no-line-moved-from-another-file.md)
- [Keep spares a rivals opposite change elsewhere](../bugs/keep-spares-a-rivals-opposite-change-elsewhere.md)
- [A keep takes an opposite edit of another file for a move](../bugs/keep-takes-no-opposite-edit-of-another-file-for-a-move.md)

## A diff is only one way to tell a change

The shortest diff of two swapped records edits their names. Two equal changes look like one. Code that diffed again, or merged by text, so put an edit in the wrong record or counted it once.
Merges now follow lines by identity, and an edit covers both records where a diff may have mistaken them.

- [A merge does not put an edit in a swapped record](../bugs/a-merge-follows-swapped-records.md)
- [A merge tells equal lines apart](../bugs/a-merge-tells-equal-lines-apart.md)
- [A merge leaves equal changes open](../bugs/a-merge-leaves-equal-changes-open.md)
- [A concurrent edit beside a replace hits its own record](../bugs/an-edit-beside-a-replace-hits-its-record.md)
- [A new record in a deleted one's place](../bugs/edit-follows-no-new-record-in-its-place.md)

## A held edit is built on others

A side is pieced together from the held edits beneath it, some of which may have been decided, dropped or held again since. Code that looked at only one link of that chain doubled a block or left it out.

- [A merge does not double lines that a decision has placed](../bugs/a-merge-does-not-double-placed-lines.md)
- [A merge tool gets each held edit once](../bugs/a-merge-tool-gets-each-edit-once.md)
- [Keep-all of a second change removes the line that it deleted](../bugs/keep-all-of-a-second-change-removes-its-line.md)
- [A kept side is whole over a dropped edit](../bugs/kept-side-is-whole-over-a-dropped-edit.md)
- [Keeping an edit leaves a rival fork out](../bugs/keeping-leaves-a-rival-fork-out.md)
- [A kept change has every edit of its new file](../bugs/a-kept-change-has-every-edit-of-its-new-file.md)

## The decision covered more than was shown

Between the look and the save, the file moves on. The checks for that were first written for one interface or one kind of change, and a decision that was made again skipped them.

- [A merged file keeps work that its author never saw](../bugs/a-merged-file-keeps-unseen-work.md)
- [Merged file drops no contender that came since](../bugs/merged-file-drops-no-contender-that-came-since.md)
- [Merged files keep the edits that landed since the look](../bugs/merged-files-keep-edits-since-the-look.md)
- [A decision that is made again brings back no deleted line](../bugs/decision-made-again-brings-back-no-deleted-line.md)
- [Keeping a change spares a delete or move that it never showed](../bugs/keeping-spares-an-unseen-delete-or-move.md)
- [A decision that is made again takes nothing unseen](../bugs/a-decision-made-again-takes-nothing-unseen.md)

## The last line, the first line and the path are special

A missing final newline or a byte-order mark makes an append rewrite its neighbour. A path is contested apart from the lines. Rules that were tried on lines in the middle of a file missed these.

- [Keeping all adds no final newline](../bugs/keep-all-adds-no-final-newline.md)
- [Keeping all doubles no first line after a byte-order mark](../bugs/keep-all-doubles-no-first-line-after-a-bom.md)
- [A list needs no final newline](../bugs/a-list-needs-no-final-newline.md)
- [A CRLF file that ends in a carriage return takes appends](../bugs/a-trimmed-crlf-file-takes-appends.md)
- [A change of mode does not cost a file its path](../bugs/a-change-of-mode-keeps-the-path.md)
- [Keeping all evicts no file for a directory](../bugs/keeping-all-evicts-no-file-for-a-directory.md)

These cases are examples. The index has [all of this area](../bugs/README.md#decisions).
