# Undo

## The problem

Undo must find where an old edit's lines are now, and where the lines that it removed should go back, after any
amount of other people's work. Restored lines must have their first authors.

## Options

- **A three-way merge of the file after the operation, before it and now,** as `git revert` does. It needs a view just
  before and just after one operation, and a cut is made of packs, so there may be none. It also guesses positions
  from text, and conflicts whenever later work touches the same lines. Not built.
- **A weave.** Replay the file's applied edits into one list that keeps removed lines in place. The applied edits are
  the makers of the live gaps and all that those spent from, so the client needs no second reducer. Every position
  is exact, and there is never a conflict to report. It costs one read of the file's whole history. Chosen.

## Wrong guess

I first put every restored line back at its own place in the weave, which is above the lines that replaced it. When
A changes `p q` to `a1 a2`, and B changes `a1` to `b`, undoing A then gave `q b`. Putting the old line in its replacement's place
fixed that, and a random test then found it on the wrong side of a line restored by another undone edit. Now the weave
itself puts each line of a line-for-line replacement beside the one that it replaced.

## Choices

Undo does not drop the quiet copies of what it takes back, unlike any other edit. A copy is another author's change,
and they have not withdrawn it.

Names first had a simpler rule: any later change to a path, a mode or a file's existence stays. Work on a real repository showed two
dead ends. After a move was undone, undoing the move before it did nothing, since the first undo was a later change. And closing a
conflict between a delete and an edit deletes again, so neither undoing the delete nor undoing the decision brought the file back. Now
later changes that end where they began cancel out, and deleting a deleted file is no change.

Undo of one part of a large change took back only that part's files, and a part's id is what `blame` prints. It now takes the whole. No index
was needed: a part's receipt already names the pack of the operation that published it.
