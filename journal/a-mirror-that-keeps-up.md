# A mirror that keeps up

The Git mirror made 100 commits a second, and after 10 s at 1,000 operations a second it was 94 s behind. Now it stays within about 2 s of that load.
The aim is 5 s at 10,000. [Performance](figures-of-0.4.md#the-mirror) says what has been measured.

## The choices

| Question | Choice | Why not the other |
|---|---|---|
| When is it behind? | When it lacks over 500 operations, and their stamps are denser than 100 a second | A count alone would squash a quiet night's work after a restart. A time budget would make commits depend on the machine, and tests on a clock. |
| Loose objects or packs? | Always a pack. Sixteen small ones are joined. | Loose objects take a file and a flush each. Git keeps both ways, and we wanted one. |
| Who indexes a pack? | We do, in 15 lines | `gix` unpacks and hashes everything again. |
| Deltas? | None | A pack on disk must hold each delta's base, and a round has one version of a file. So a rush takes 4 KB an operation until `git gc`. |
| A tag whose cut no commit has | A commit beside the branch | A busy branch has passed the cut before the tag is made, and only moves forward. |

## The nodes' time

Shares of one profile of the nodes each, with `peak` at 1,200 a second on 60,000 files. The machine was overloaded, and the first run landed only 750 a second.

| Work | First version | Now | What changed |
|---|---|---|---|
| Listing changed files | 5.3% | 2.6% | A file that nobody has renamed has its path worked out once, and not at both cuts |
| Scanning for authors | 2.5% | 1.1% | It leaves paths out |
| Reading the files | 3.6% | 4.5% | Nothing |

Rounds also went from 1 s to 1.5. We had blamed `changed` for looking at too many files, and expected reads of the past to cost most. But two thirds of `changed` was reducing name tracks to learn paths, and it still does that once for each file.

These were not timed by themselves: the last import is found in the index of labels, not by a scan of all history; a round no longer walks the branch to find its parents; and streams are scanned at once, while changed files are listed.

## What stopped it for good

Both were found with four mirrors of click's history under 16 writers, while mirrors were killed, a node was lost, and `git gc` ran. `git fsck` found nothing wrong.

| Cause | Fix |
|---|---|
| A file was written, and gave way to a directory in the same round. To look for `.gitattributes` beneath it, `gix` read the file, which was in a pack that had not ended. | A look-up reads only trees. |
| Where references are packed, as after a clone or a `git gc`, `gix` also holds `packed-refs.lock` while the branch is flushed. A kill left that behind. | The next export removes it, if the killed one's own lock is there and is no older. A kill in the instant before or after that lock still leaves it, as removing a live lock of Git's could lose references. |

In the same test, three of four runs of `git gc` failed, as a mirror had joined packs that they had listed. It now joins none while `gc.pid` is there.

## A commit with the wrong author

The test with faults once found a file in a commit that did not name its writer. A retry can store an operation in two packs, and the log gave only the later copy.
So the file came into the tree with the earlier pack, and went to another author there. The mirror now reads every copy, and counts the first.

## What is left

A commit for each change is still dear: 1.5 ms of the nodes' time. No `git gc` has been tried beside a long rush, and it may not keep up.
