# Disks that may lack the past

## The problem

Five scripts ended with landed changes in conflicts, although no pack was lost. In each, seats ran for some seconds on disks that lacked the newest packs: snapshots, or mount points.
They found an attempt with no `Publish`, and voided it. Then a copy or a volume brought the `Publish`. The store knew that the disks might be old, but told only clients that asked for `latest`.
The simulator had missed it, as it never took data from a group of one seat, nor from two seats at once. Its new runs, in `comebacks.rs`, fail 12 of 16 seeds on the code before this.

## The rule

A group speaks for the past only as far as it can prove. The store has two facts about each seat, in `replica/assurance.rs` and `replica/provisional.rs`.

| Fact | It holds once | Until then |
|---|---|---|
| It has heard one copy | It has all that a copy had, or its group has none | Answers are incomplete, and looks fail |
| It is assured | The same of every copy, or of an assured seat, or it resumes | It signs no `Refuse` or `Void` |
| It has its share | Its disk lasts, or it has all that its tally lists, or it has copied from all other seats, which have theirs | Its word is `recovering`. If most seats are so, the group takes no writes, answers are incomplete, and looks fail. |

The one seat of a group whose writes wait for another region needs every copy for the first row too. A write there may be on just one copy, and one old disk is within the promises.
A blank copy is enough for looks, though not for complete answers. The first form of this rule did not count it, and a tester found that a new cluster landed no whole change until its last region had started.
No message between stores has changed, so 0.6 takes part as before.

## Options

| Option | Why not |
|---|---|
| Let a `Publish` beat a `Void` | It changes what stored operations mean, and mends no wrong answer. |
| Only stop the witness from voiding | A new change could still be published against a hidden one, and one of the two is then split. |
| Need every copy for complete answers too | One dead copy would stop whole changes after each loss of power, for a fault that is beyond the promises. |
| Doubt every group with most seats unmarked | Disks that were replaced in turn lack nothing, and would stop their group. |
| Keep "has its share" on the disk | A mount point that was used once would keep it, while the volume moves on. |
| Let a copy vouch for seats on mount points | With `regional` placement a copy lags, and the volumes have what it lacks. |
| Let the holders in other regions vouch, where writes wait for them | Built, in commit c9240545. They have all that was acknowledged. But a volume can hide a change that was saved and still waiting. Of 32 runs of the simulator, two ended with a firm change split. An earlier run gave a client `foreign_token`. |
| Keep such seats `starting` | It is simpler, but nothing could be read, and programs wait for `ready` before they mark. |

The tally was a late addition. Without it, an older script that empties a region's directories and marks none got no complete answer. A machine that has stayed up knows what its volume had, so that needs no guess.

## What it costs

- A group that loses most of its disks at once, with their machines, waits for `--new-disk`. Under 0.6 it wrote on.
- So does a group with two unmarked disks after a loss of power. Its alarm has been up since the second was put in.
- After all seats' machines have restarted, whole changes need one copy. With `regional` placement, the first region lands none until a partition has healed.
- An attempt that such a restart has interrupted stays pending until every copy is back, and an alarm names the copy.
- A sound group pays nothing for an edit.

## Stranded attempts

At first such an attempt also kept every whole change out of its files. A tester met that at once, with one region down and the first rebooted.

| Option | Why not |
|---|---|
| Void it by one copy's word, after some time | That takes a landed change out of the tree whenever this copy was the one behind, with no rival at all. |
| Publish it | The missing copy may as well have its `Void`. |
| **Leave it pending, and let rivals pass** | Built |

To pass is wrong only if the disks are old, the missing copy alone has the `Publish`, and a rival lands meanwhile. In that very state the copy may have whole changes of which the seats have no trace, and rivals pass those already.
So it widens a hole that takes two faults, by the few attempts that were under way. It opens none in a sound cluster, where the attempt would have been voided on the same words.

## What is left

- Mounting a volume puts an older disk back. If one seat does that while another starts on its mount point, the group has two faults, and may answer wrongly.
- A seat that comes back with a disk which had been replaced may bring a `Publish` that was never saved. Its attempt may have been voided meanwhile. Nobody was told that it had landed.

## Tests that changed

The tester of these fixes, who had not written them, read each. They asked for the mends in the last column, which nobody has read since.

| Test | Change | Mend |
|---|---|---|
| `seat-with-a-read-only-folder-founds-nothing-unasked.py` | It marks before the folder is read-only | The folder has no record of the mark, as before |
| Two scripts that retire a group beside a dead seat | `--force`. A new script has the refusal. | |
| Two tests of `founding.rs`, and the story of late volumes | Seats that write on mount points have tallies, or start in turn. A new test has the others refuse. | That one also mounts the volumes. Shapes that need no tally have none. |
| The history check | The first wiped node is never marked, and other disks that are put back are | Not made: to leave more of those unmarked |

The simulator's check for alarms about views also matched the true alarm about missing packs, and failed one seed of the new runs. It now lets that alarm pass while volumes are unmounted. Nobody else has read that.
