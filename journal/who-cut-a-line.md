# Who has cut a line

## The problem

A keep takes its rival's lines out. If one of those was cut elsewhere by another edit, the file loses a line that nobody chose to be without. The client [looked for the cutter](moves-between-files.md) among the edits that had left a mark on the file, 16 at most.
One later edit at the place of the cut wiped that mark out, and the line was lost. A second list of 16 suspects looked for a change that had taken a line to another file, and had the same hole.

## The options

| Option | Why not, or what it costs |
|---|---|
| Read the file as the held author had it | On a busy file that is every keep, and a whole file at a past cut. An edit also says what it had read only to within a second, so that version can lack the line. |
| Keep an index of removed texts in the track | Every edit would pay for it |
| **Ask the file's node who has removed these texts** | One small call, and only if the file shows an edit that the held author may not have seen |

The node goes through the edits since the held author's read. It keeps the hashes of what each page of 32 removes, so the deciders of a busy file share that work.
It reads at most 1,024 edits that are on no kept page. If that is not all, it says so, and the client reads the earlier version after all. So an old conflict on a busy file costs a bounded search and one read.

For a text that the file has several of, only a plain cut or an edit by the rival's author counts, as before. Otherwise each `Ok(())` of a busy file would refuse a keep.

Two unoptimised builds ran `peak` side by side on six nodes, once, for 20 s, with 150 of 400 operations a second on the hot file. The later has other work on the client too, which also fetches fewer operations.

| For each landed operation | Before | After |
|---|---|---|
| Calls for operations, hunks and removers | 0.131, 0.034, 0 | 0.058, 0.004, 0.045 |
| The nodes' time for those, and for their own fetches | 50 µs | 36 µs |
| `not_taken`, beside decisions | 34 beside 549 | 43 beside 576 |

## Wrong guesses

- **That the node may name any edit that it has.** It named some that were newer than the decider's cut. On 24 machines, 2,865 of 600,000 decisions then failed, as the node that was asked for that operation did not have it yet. It now names only those of the conflict's cut.
- **That a cut within the contested stretch shows in the kept side's base.** A side is widened over later edits as they were made, so the cut has already happened in it. A rival that reaches beyond the held edit's lines may hide a cut, and its operation is read to tell.
- **That the held edit's operation is always at hand.** It is not if the conflict was read without messages, and the budget of twelve nodes went over. The lines that a side removes show enough of what its author had read.
- **That a line which is gone now has been cut.** It may be the very line that the keep takes out, removed once and brought back. Four of 30 seeds of the account of every line were refused for that. A line by the writer in question no longer counts.
- **That stamps show what an author had not seen.** With a clock two seconds slow, the cut passed for older than the read. The order of packs counts too now.

## A twin that came back

If a rival had moved a line within the contest and removed an equal one elsewhere, a keep took the second removal for the other end of the move, and brought the twin back. A branch showed it, where all of main's edits are one rival.
A text now shows a move out of the contest only if the contested stretches do not account for it themselves.

## A paste whose cut was taken back

The keep of such a paste adds a line that its author's version lacked, as any two equal insertions do. But whoever took the cut back has copied the old line, and has made the gaps beside it.
So `moves/returned.rs` looks at those gaps if a held side adds a text that the file has once. If their maker may be unseen and has brought that line back, the keep is refused. That reads no earlier version.

## Refusals that were needless

`not_taken` seemed to have doubled with these changes, but it mostly follows the age of conflicts. Earlier runs at full size, before any of this, had 6.4 to 9%.
Three runs of `peak` shared four busy cores, once, with 450 edits a second to the hot file. All three were about five seconds behind. The last two are one unoptimised build, with the rule below off and on.

| | `not_taken` | Decisions | "Would double", on the hot file | Repeated texts counted in an earlier version |
|---|---|---|---|---|
| Before the node was asked | 167 | 1,280 | Not told | Not told |
| With that | 155 | 1,169 | 62 | 82 |
| A bystander's line is no copy | 124 | 1,137 | 44 | 57 |

In `fleet`, with 150 edits a second to that file, the last two columns went from 19 to 7, and from 22 to 9. Nothing moves in either load. Three kinds were ended:

- **A bystander's equal line passed for a copy.** A keep that brought back one `Ok(())` of a hundred was refused as soon as anyone had added another. If the rivals have only written over it, just their authors can have a copy.
- **A decision passed for a cut.** Its hunks are a diff of a whole side, so some only remove a line. This came with the question to the node. Its gain under load was not measured.
- **An earlier move of an equal line passed for one with a slow clock,** and refused an edit that an undo had held again. That was new too. It now counts only for a text that the file has at most once.

Many of the rest bring back a line that no rival's side removes, presumably as a later edit in the stretch did. No side names that edit, so the count cannot tell whether it has moved the line. The node could be asked who removed that very line.

## What it does not catch

The first two were [mostly caught later](a-move-in-two-changes.md).

- **A cut from one file and a paste into another, in two changes.** Nothing in the paste's file leads to the other. The rival author's log would, but that is a call to every node for nearly every keep. It takes a format in which a paste names its cut. It has a script.
- **A held paste whose line is back,** if the file has several like it, if a race has displaced the cut, or if both of its neighbours have been rewritten since it came back. The last has a script.
- **A line that has gone to another file,** more than 1,024 unsearched edits after the read.

A line that someone types elsewhere while an undo restores it is there twice. We do not count that as a bug: the file is the same as if the two had come in turn. Only the undo's remark is missing, as that is about the file which it read.
