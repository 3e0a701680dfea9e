# Undos out of order split a held change

Area: Undo

**Found by** random chains of seven keeps, drops and undos of one held change with new files, checked for wholeness after each step, and by the account of lines.

| Fault | Rule |
|---|---|
| Undoing a change also listed its held copy as a target. That voided the undo which had made the copy, but only in the files that the two shared, so a second undo held half of the change. | The copy is dropped, and not listed. |
| Undoing an undo deleted the new files that it had held again, although a later decision had adopted them. | They stay, unless that decision or their first writer is undone too. |
| A key that is limited to paths could not undo the rest of a change, as its empty mark was refused in another file. | It leaves no mark and lists no target there. Letting nodes admit marks would give it a step in files that it may not write. |
| Replaced lines returned on one side of an entry that had parted them, if that had been undone and redone (seed 70011). | The trace also counts an entry that left the file after the replacement. |
| A line returned on the wrong side of a held line that had replaced another held one (seed 13277). | Anchors are followed through held lines. |

**Still open.** A redo of a decision that joined two files brings back the joined lines of a change that has been undone since.
Other redos that cross a later decision on the same change can also leave a part of it, and list what they left.
