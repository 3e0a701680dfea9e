# Counting a decision's lines

## The problem

A move is stored as a removal and an insertion. A keep that takes one half without the other loses a line, or has it twice.
Main [guessed the pairs](moved-lines-in-a-decision.md) from their text, and a branch did so more weakly. Where they saw that they had failed, they added a remark, and sometimes they did not see it.
Five scripts showed a lost or doubled line. Two passing scripts played the very same operations and wanted opposite files, so no better guess could pass both.

## The choice

Every keep and `--all` ends with a count, in `edit/src/counting/merged_file.rs`. Take each text with a letter or a digit. The held author read it B times and wanted it K times. The file has it N times, and the result R times. Unless B is 0,

    min(N, B) - max(0, B - K)  <=  R  <=  max(N, min(B, K)) + max(0, K - B)

or the decision is refused. The guesses stay as they were, and a wrong one within a file now costs a refusal and not a line. The remarks about doubled and lost lines are gone.

A branch has all four versions. Main has only the file as it is and the contested stretches, so `recount.rs` works in steps:

| The keep | What shows that it adds up | Calls |
|---|---|---|
| Changes a text's number just as the kept side does | That alone | None |
| Removes a rival's line | No side or later writer has removed a line like it | None |
| Brings back a line | The sides, and the lines by writers whom the held author had seen, give B enough | None |
| Anything else | The file as it was, which is read | Up to three |

A bot does not read. It leaves a conflict open that does not add up by the sides alone, and decides the file's others.

## How often it refuses

Conflicts were made from three successive versions of this project's Rust files. The second version is the rival, and the third's change is made on the first and held. Each of 399 was decided by a keep and by `--all`.

| Of 798 decisions | 0.5.0 refused | 0.5.0 miscounted | Now refused | Now miscounted |
|---|---|---|---|---|
| On main | 0 | 0 | 0 | 0 |
| On a branch | 8 | 2 | 10 | 0 |

Random edits of a file of ten lines, by two or three authors, show the worst case. No result was outside the bound.

| Decisions that the count refused | On main | On a branch |
|---|---|---|
| With no moves | 0 of 252 | 0 of 252 |
| Half of the steps are moves | 25 of 365 | 61 of 365 |
| The same, with repeated lines | 48 of 338 | 106 of 338 |

The benchmark ran on one node at 400 operations a second, for 25 s, with seeds 1 to 3. The two builds ran at the same time on four busy cores. For seeds 1 and 2 four runs did, and the fleet fell behind. The new build was not a release build.

| `not_taken`, of all decisions | 0.5.0 | Now | Of those, by the count |
|---|---|---|---|
| Peak | 2 of 95, 5 of 88, 2 of 67 | 2 of 94, 4 of 91, 2 of 60 | 0, 0, 0 |
| Fleet | 78 of 749, 54 of 629, 5 of 436 | 89 of 757, 78 of 692, 8 of 431 | 4, 2, 4 |

## Wrong guesses

- **That every text can be counted.** The fleet's `not_taken` went from 5 to 16 and 23 of about 420, and the count made at least 13 of those 23. Its agents rewrite blocks of 20 to 60 lines, and each was an `} else {` or an `Ok(())` that both blocks happened to have.
  So `blocks.rs` leaves out a repeated text that is added and removed only among three or more rewritten lines. A moved block is still caught by its other lines, and a lone line if either of its places is otherwise quiet.
  At first that also passed a line that one edit took from one block to another, which a keep then lost or doubled. Such a line counts now. In one run each of seed 3, `not_taken` was 7 of 332 before that, and 8 of 328 after.
- **That a line which the kept side adds is new.** A rival may have put in the very same line, as an equal undo does, and someone may have moved it since. It counts as read.
- **That only a rival's own lines can stray into a side's base.** So can those of the edit that a rival has kept.
- **That the earlier version need be read only if R - N is not K - B.** That holds in nearly every keep, as the rival's lines go. Hence the second row.
- **That an edit says which version its author read.** It names the deepest edit that it saw, and depth rises only once a second. On a busy file the version was too old, and a plain keep beside a repeated line was refused.
  So the cut also takes in the pack before the first rival's. With many nodes that can still be up to a second old, which may refuse a keep that adds up.
- **That a line of that version was read.** An edit that an undo holds again is signed after its rival. Two scripts and 4 of 120 detours were refused for the rival's own line. A line that goes is now no evidence of itself.
- **That the changes of several held edits can be summed side by side.** Two that are built on one each show its lines, and each may remove another of them. They are joined first.

## Equal lines elsewhere

The bound took B as a number. If a third author had removed an equal line elsewhere since, that made room for a doubled one. We had thought that a version which is too old could only cause a refusal, but it has such lines too.
With authors in three regions, a twin that was removed just *before* the read excused a doubling in six tries of six.

So B now leaves out the lines that are gone for good: they neither stand, nor does the decision have them in hand. On main a new line that stays, and is no rival's, likewise stands for no lost one.
A branch cannot tell a rival's new line from a bystander's, so there only the first holds.

Random moves and rewrites of one line were each decided beside a twin that stood, came or went after the contest. No more were refused where it stood, came or was absent.

| The twin went | Before: doubled; refused | After |
|---|---|---|
| On main, of 166 | 31; 0 | 0; 31 |
| On a branch, of 130 | 45; 0 | 2; 43 |

In those two, main as a whole had removed two of the lines and added one, and the keep brought back the twin as if that had been the one to move.

It costs refusals on the hot file, which has `Ok(())` and `} else {` about a hundred times each, and where a third of those come and go within a conflict's life. The old verdict there followed the sign of that drift.
Side by side on busy cores, in `fleet` with 150 edits a second to that file, `not_taken` went from 27 beside 576 decisions to 56 beside 613. Nothing moves in that load, so all of those were needless.
We tried to let a line in a bystander's block of four or more take a gone one's place. That gave 41 against 21, as some equal line always comes in a small edit too, so it was left out.

In another such run, 37 of 44 reads of the earlier version ended in a refusal. Many could be refused with no read, since an equal line that stays is stamped after the held edit. That is not built.

## A new line between two rewrites

A keep removed a third author's line if it replaced both neighbours, on main and on a branch alike. The plan was to spare it in `overlay`, but that also serves Git's import, and would have spared a moved line that the kept side brings back.
So `newcomers.rs` is a step after the merge, for both. A line is new if its neighbours still stand, or if its own edit replaced nothing. It stays, below the kept lines, unless the keep puts in its text anyway.
An edit that is held again has a base from after its rival, which lacks what an undo of that rival brings back. So a line from before the first rival stays too, if no kept side has it.

## What it does not catch

All but the second of these were [caught later](moves-between-files.md).

- A line that is cut in one edit and pasted in the next is the paster's new line on main, and goes with that side. The result lists it as removed.
- A repeated line that is moved within one rewritten block passes for a part of it.
- An edit that an undo holds again is signed anew, so one of its lines that was moved while it was kept counts as read, and is doubled.
- Between files there are only the guesses.
