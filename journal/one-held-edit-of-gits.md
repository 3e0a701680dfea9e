# Git has one held edit in each file

## The problem

When a commit clashed with people's work, 0.3 made it an edit of some older view of the file. For the next commit it needed a view with the first one in it, so it guessed by text which old view, with which of Git's held or kept edits, was the commit's base.
After a drop, a merge by hand or an undo, no such view exists. Five open scripts showed that, and each fix of one had broken another.

A random test put a number on it. It plays eleven commits, reverts, edits and decisions on a file of distinct lines. With 0.3.0, 119 of 1,200 stories lost a line, doubled one, or kept one that Git had removed.

## The options

| Option | Result |
|---|---|
| Better guesses | Tried in 0.3. One fix took 15 wrong stories to 19. |
| One held edit, from the last version that came in to Git's newest. On an old view if one has that text, and else on a *scaffold*, a dropped edit that puts the base in place | A prototype: 10 wrong in 900, against 93. The conflict named the scaffold's drop and not people's edit, `--mine` missed it, and an undo would hold the scaffold again. |
| The same, but a commit to other lines of the file lands | About 16 wrong against 6, in that prototype. Keeping the held edit took the later commit back. |
| **One held edit, always on a scaffold that no claim lists** | 7 wrong in 1,750. With the two changes under "What went wrong", none in 3,600, not counting doubled lines that a decision names. |

## The choice

Reduction already puts a quiet decision's hunks in a side's base, and files a held edit under the right that it contends for. So the scaffold is an unlisted `Part` that settles people's applied edit.
It needs no drop, no undo can open it, and its conflict has people's edit in the tree, under an id that stays while commits replace each other. That left no reason to search for an old view, and `transplant.rs` went with the search. The format is unchanged.

Three things differ from the prototype.

- The two ends of a move are linked, and are not one stretch. Keeping Git's side would otherwise remove all that people had done between them.
- An equal line that both sides add at different places is no clash, unless the one in the tree is Git's own or was moved from one. In real code it is mostly a `return None`.
- When nothing clashes any more, as after a revert, the rest lands.

A label names the held edit's two blobs. Where there is none, or the base is a merge with an export and so no blob, the change is read from the edit's sides. That also takes in the chains that earlier releases held.

## What went wrong

- People who have made Git's whole change, and gone on from it, are not asked. A keep and its undo leave a view that has the whole change too, so 2 of the 7 stories dropped it in silence. That check now applies only while nothing is held.
- In the other 5, people moved a line after the hold. That is a fault of decisions: see [moved lines](moved-lines-in-a-decision.md).

## Squashes that no export explains

A clone may lack the exported branch, or a squash may rewrite one exported line. Its other lines then came back though people had undone them. So a change is also held if it adds a line that people wrote in that file,
at a place where they have since worked. Leaving that line out unasked would lose it whenever Git's author had meant it. An undone removal, new file, move or binary is held too.

Random stories then found three kinds of fault, each in under 1 of 200.

| Fault | Cause | Fix |
|---|---|---|
| Keeping Git's side left a line twice. | People had added it, moved it, and taken the move back. Equal lines that both sides add count as two. | In a commit that repeats something, they are one line if any of people's versions had it in Git's region. Pairing by text alone was not built: it would take a `return None` out of another function. Nor was asking whether people wrote it twice, as a diff may move its neighbour instead. |
| A removal by Git was held for nothing. | One edit made a gap of the region, and a later one wrote the line. The first was taken to have put it back. | A line that is newer than the edit goes by its text. |
| An undone removal came in again. | A second undo had spent both gaps of the restored line, which hid the first. | Each edit of people's that wrote or copied the line is asked, and not only the gaps' makers. |

A fourth was the test's own. People add a line, remove it and undo that, so the squash neither adds nor removes it. The test wanted it gone once Git's side was kept. No side shows it, so that would lose a line.
The test now requires such a line to stay, exactly once, unless a contested stretch has it. It then passed 50 fresh seeds, with 6,000 stories.

## What it costs

A later commit to any lines of the file waits until the conflict is decided. The conflict names one of people's edits, so other authors in those stretches are shown as having rewritten it, and `--mine` does not list it for them.
A clash of several megabytes fits in no scaffold, and is held as a whole file.
