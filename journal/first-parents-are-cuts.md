# A mirror's first parents are cuts

**The problem.** A mirror split a step among its authors, so that `git blame` could credit them, and put those commits in one line. The trees between them had never been main's.
A queue's batch was split by file, so one commit could have half of a rename, and `git bisect` blamed it. And all new lines of a shared file went to one author: three of four were wrong in the test.

**The choice.** Where a step takes several commits, they stand on a side line, and a merge with the cut's tree joins them. Blame passes through the merge, and `--first-parent` has only cuts.
The side line is the very chain that older mirrors have, so those go on as they are. Code that walks a mirror's history follows it, by `trailers::previous`.

A batch gets a commit for each branch. We first meant to lay the branches again, as the gate does. But a merge's parts are each branch's net change, in order, and credit each line.
So it is enough to apply those, and only to files that two branches change. The merge's own tree still comes from the nodes, so a slip there cannot stay in the mirror.

## Large files in a rush

We expected the merges to end the loss of authors in a rush too. They do not: Git finds a line's author by a version of the whole file, so a file needs one for each author, whatever the shape of the history.

| Option | Why not |
|---|---|
| No limit | 500 authors of one file of 1 MB take 500 MB in each round, and a round has 1.5 s |
| Side commits whose file has only that author's lines | It is cheap, but each would seem to delete the rest of the file |
| Deltas in the pack | They save the disk, but each version must still be hashed whole |

So the limit stays, at the same 16 MiB a round. But unused bytes are now saved up, to 256 MiB, which covers a mirror that was down for a short rush. Beyond that, or beyond 500 authors, the merge names its co-authors.

## Git's index of many packs

`git multi-pack-index write` lists the packs before it takes its lock, so an export cannot always know that it is at work, and may join a pack that the index will name.
To wait for `maintenance.lock` would miss a direct call, and stop all joins after a kill. So the next export removes an index that names a pack which is gone. Until then, `git fsck` complains of it.
