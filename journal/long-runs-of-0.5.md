# The long runs of 0.5

## The simulator

Each seed runs all three casts. Half of the seeds had each placement.

| Build | From seed | Seeds | Failed |
|---|---|---|---|
| `54e37366` | 941000000 | 9,000 | 14 |
| `cdc7f101`, with the fixes below | 951000000 | 5,000 | 1 |

| Failure | Seeds | What came of it |
|---|---|---|
| An agent's work does not end. | Nine of the first run, such as 941011652 | [Copies of a tag piled up](bugs/copies-of-a-tag-piled-up.md) in an earlier seed with this failure. These nine were not traced, and the second run had none. |
| A client gets `corrupt`. | 941031954 | [Fixed](bugs/damaged-view-refused-a-write-for-good.md) |
| A list's entry is held. | 941022037, 941071602, 951040869 | Only the first was traced. A delete of the list was [in doubt](../docs/reduction.md#in-doubt), and never landed. The hold is right, since that delete would have displaced the entry. |
| An edit of a published undo is in an open conflict. | 941060212, 941071474 | The undo changes lines of a file that is already out of the tree, deleted and edited. Its edit is listed in that conflict, as the delete has not seen it. This was read from the stories, and not staged. |

The last two look like mistakes of the checks, which we left as they are. An excuse for any hold after any delete was sent would also pass a wrong hold.
