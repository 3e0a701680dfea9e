# A decision's dry run

## The problem

A bot that met a conflict could keep a side, which takes a rival's lines out, or keep all, which blends without asking. `ogv land` suggested the keep, also where the two edits only touched.
And nothing showed what a decision would leave in the files, short of making it.

## The choice

`--merge` is the bots' rule `lines`, for one conflict. Python, HTTP and MCP already had a `merge`, which goes by words. That keeps its meaning, so the stricter one has another name there.

**`land` plans the merge before it suggests it.** An outline has no text, and a second rule that judged by outlines would have differed from the real one. It costs one read of the conflict, only after a land that has one, and only where a hint is shown.

| The diff is made | By | Why not otherwise |
|---|---|---|
| On main | Applying the draft's edits to the files as they are. Copied lines are spelled out from their writers' operations. | To keep their text in every draft would cost each real decision a copy. |
| On a branch | Signing the work, and laying the branch with it and without | A decision there also gives up edits in other files, which no hunk shows. |

On main a file can gain its path without being edited, when another leaves that. So the dry run also looks for files that wait there.

## How it is checked

The [account of every line](account-of-every-line.md) makes a dry run of each fresh decision, and holds the tree that follows against it. That covers deletes, paths, new files and changes to several files.
The stories that main and a branch must end alike do the same on both. A script has Git apply the printed diff.

## Wrong guesses

- **That a merge already refused all but lines.** A held edit of a deleted file was merged, which brought the file back. It is refused now, by words too.
- **That `land` has a client on the copy's branch.** It had main's, so it never suggested a merge on a branch.
