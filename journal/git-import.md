# Putting a Git history into one tree

## The problem

Git has a tree for each commit. We have one tree, and can read it only at a cut, which is a prefix of each stream of packs. An import has
to give side-branch lines their real authors, let people read at old commits, survive a kill, and run again while people work in the
same repository. Today's figures are in `docs/performance.md`.

## Options

Only the last was built. The others were rejected on paper, so they have no numbers.

| Option | Why not |
|---|---|
| Move the tree back to each branch's base, so that every commit is exact | Every commit could be read, but a live tree would travel in time, and the moves would spend gaps under people's edits and fill each file's log |
| Branches as truly concurrent operations, and merges as decisions | The nearest to our model. But a cut cannot pick out one branch, so side commits still could not be read, and a long branch would displace live work |
| First parents only, with each merge split among the commits that `git blame` names | Simple, but a side commit would keep only the lines that survive, and not its diff |
| Act as an offline author, and let reduction merge with people's edits | The import is a long private chain, which outranks them. An export that came back through Git would be applied twice |
| **Replay in one line on the live tree** | Chosen. Its cost is that side commits cannot be read: 18% to 46% of the commits in our three repositories |

A commit is *exact* when everything imported before it is its ancestor. Testing that, rather than following first parents, also catches
branches that were merged before their base moved: flask has 2,992 exact commits and 2,261 first-parent ones.

A token needs a pack boundary, so at first each exact commit waited for its acknowledgement: 3 to 5 s of CPU in 12 to 24 s on a local cluster. Now a `Save` says
after which operations a pack must end, and the next batch is made while one is on its way. A large commit still waits, because a node can check a `Publish` only once it has the parts.
Sent in one batch, the two were retried until the import timed out.

A tag on a side commit needs a cut too. The first option above is used for just those commits: after the merge, the tree visits the commit for one pack, and returns.

## People's edits

Git's change is merged three ways into the live file. If that clashes, it is made on the newest older view that takes it, and sent as an
operation with no other parents, because any newer parent would lend it depth (see `ordering-concurrent-changes.md`). Reduction then opens
an ordinary conflict between the two real authors. The edit is marked as waiting, so that it cannot win by Git's date.

**What went wrong.** The first version took any old view that would merge, and otherwise sent a plain diff against the last view that
only Git had written. Twelve seeded histories passed. With 120, seed 39 lost a line of Git's: it was neither in the tree nor in any side of a
conflict. An old view can still hold a line that an import has since removed, so a commit that brings it back looks like no change there. Now a view
that already has part of the change is refused if an import has edited the file since, and the last resort is one hunk that covers all that
the commit changed. All 120 seeds pass, and the case is a test.

## Authors

The first run agreed with `git blame` on 97.0% to 98.7% of authors, and most of the rest were blank lines. The guess was Git's indent
heuristic. It was mostly the algorithm:

| Diff | flask | express | serde |
|---|---|---|---|
| Histogram | 96.98% | 98.67% | 98.59% |
| Histogram, indent heuristic | 97.01% | 98.83% | 98.73% |
| Myers | 99.69% | 99.69% | 99.53% |
| Myers, indent heuristic | 99.73% | 99.85% | 99.66% |

The first and last gave the same count of every verdict on the 3,031 replayed merges, so `diff_lines` became Myers for every client.
Asking `git blame` for `--histogram` as a control told us nothing: in 2.47 its answers hardly moved.

A seeded history in which each line names its author found one more fault: a line that the main branch had removed, and a merge brought back,
went to the merge's author. Such lines are now looked up in the file's operations.

That first design followed lines only between two exact commits, and within one file. A merge got all of a file that one side had deleted, and all of another
history that it brought in. Now the import keeps a blame for every commit that still has a child to come, in maps that share their unchanged parts, and
does what `git blame` does, whatever is in the tree. A line from another file is written again with a credit. A side commit's line that fits nowhere in the tree is
signed in a part that no claim lists, for the merge to credit.

**What went wrong.** `git blame` can give one line of an ancestor to two places in a merge, one through each parent. We copied that, and every tree and author was right.
But undoing click's busiest author and then that undo lost four blank lines, as an undo knows a line by its writer and number. A line now gets one place, and the other
takes an equal line that is spare.

## Real merges

Of 2,771 merges that Git merges cleanly, none came out clean with other bytes. With each side as one operation, 24 opened a conflict, and
in 14 of those the tree had Git's bytes anyway. In all 24, both sides had made the same change to the file. Git folds equal hunks into one. We
hold an edit whole, and call it a quiet copy only if all its hunks are equal, so that backing out one copy cannot lose the other. We kept that.

Commit by commit, two more of flask's files contend. In both, the sides inserted at the same gap in some commit, which Git, comparing only the
ends, does not see. One (`36e24299`) was long taken for an effect of a branch merging its base in again. It is a blank line: one commit added its tests
after both blank lines before `def suite`, where the other side added a class. Diffed end to end, that block slides up by one, so Git finds a line between them.
The one merge that only Git finds in
conflict is over a submodule, which we do not carry.

## Smaller things

- Two imports of 400 of flask's first-parent commits, started 0.3 s apart with different keys, left 50 conflicts and one file unlike Git's. An import that goes on from
  an earlier one now watches the record for 250 ms first. That is no lock, and it misses two that start together.
- Progress lives in labels, not in a local file, and counts only on vouched operations, or any agent could make an import skip commits. An import of
  express that was killed four times, and resumed at another node each time, had each exact commit once and Git's tree.
- Exporting 50,000 loose objects on 32 threads took 3.5 s and 71 s of system time. Four threads took 3.5 s and 10 s. Writing a pack was not tried.
