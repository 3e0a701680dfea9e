# What long runs found in format 2

Short runs of the history check and the simulator passed most of the time. Run for an hour on a crowded machine, they
failed about one time in two. Each failure was treated as a loss until its record showed otherwise. Eight were faults of the product.

## Faults of the product

| What a client saw | Cause | Remedy |
|---|---|---|
| A decision kept every block, and the lines were then in no file and no conflict | An undo saves its copy of what a decision had settled first, and removes the lines second. A decision made between the two found the lines standing, so it became a bare drop. | Such a decision spends the gaps around the lines that it counts on, and so contends with the removal. |
| A node drafted format 1 in a repository at level 4, and every node then refused the decision for good | It was rebuilding its view. It passed each call on, and reported its own view's level, which was none. A change to several files would have had no claim. | A node that answers before its view is ready asks a peer for the level, once. |
| A decision pushed out another that had landed 2.7 s before | A verdict had only each file's gravest obstacle. The driver put up with "the path is taken", and never heard of "displaces" beneath it. | A verdict has them all. The driver takes the gravest of those that it does not put up with. |
| The same, by a driver that was paused after its look | It published on the old verdict. | A driver looks again if its attempt is over a second old. |
| Keeping a held delete took out lines that had landed 2 s after the conflict was read | Keeping any name was marked as willing to contend, which is meant for paths. | A delete is not. |
| A posted claim landed, and its client got `invalid` | Two nodes were sent it at once, and both drove it. One published, and so refused the other's `Void`. | That node waits for the claim's end instead. |
| A posted claim got `invalid` during an upgrade | The level is raised a moment before the nodes are granted their key. | They wait 2 s for the grant, and then fail retryably. |
| A merge by hand overwrote a second file | A held change had two files that were, or had last been, at one path. Merged files are given by path, and both took the text. | That is refused as ambiguous. |

For the first we also weighed two other remedies. Removing the lines first would lose them if the client died between the two steps.
Saving the copy in one pack with the `Publish` does nothing for an undo that is held, since its copy is then open for as long as the conflict is.

The third was first taken for the fourth. Trying the claim again changed nothing, and nor did a complete look, which is what showed that the
verdict itself was short. The second look stayed, as the pause that it covers is real.

## Faults of the checks

- **Keeping an overruled decision.** The record said that two lines were gone and that nobody had removed them. An overruled decision that only
  dropped has no sides. Keeping it puts back the base of the decision that won, over a stretch that the conflict shows, and the result names the lines that go.
  The check looked only at the kept contender's sides. We looked for a way to spare a neighbour's edit within that stretch, and found none: a side does not say
  which old lines a later edit replaced.
- **Merges by hand** in both checks pasted one file's held lines into another, and then complained that the paster had the credit.
- **A simulated cut** does not sever the pipe by which an upgraded node hands HTTP to an older one. So writes there did have a majority.
- **SIGSTOP is not instant.** One thread must run to take it, and on a crowded machine the others answered meanwhile.

## An exception that we kept

A decision or an undo may put a file at a path that has been taken since. That opens a conflict,
and can take part of a whole change out of the tree. Refusing it would leave some conflicts with no way to keep one side, so the manual lists it
with the other exceptions. At first the restored file could evict the one that had the path, since a claim made it firm and a plain new file is not.
The checks' excuse had hidden that fault. Now the claim keeps the name of the occupant too, and is stamped after it. A file that is created between that look-up and the claim can still lose its path.
