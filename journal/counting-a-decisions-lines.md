# Counting a decision's lines

## The problem

A move is stored as a removal and an insertion. A keep that takes one half without the other loses a line, or has it twice.
Main [guessed the pairs](moved-lines-in-a-decision.md) from their text, and a branch did so more weakly. Where they saw that they had failed, they added a remark, and sometimes they did not see it.
Five scripts showed a lost or doubled line. Two passing scripts played the very same operations and wanted opposite files, so no better guess could pass both.

## The choice

Every keep and `--all` ends with a count, in `edit/src/count.rs`. Take each text with a letter or a digit. The held author read it B times and wanted it K times. The file has it N times, and the result R times. Unless B is 0,

    min(N, B) - max(0, B - K)  <=  R  <=  max(N, min(B, K)) + max(0, K - B)

or the decision is refused. The guesses stay as they were, and a wrong one within a file now costs a refusal and not a line. The remarks about doubled and lost lines are gone.

A branch has all four versions. Main has only the file as it is and the contested stretches, so `recount.rs` works in steps:

| The keep | What shows that it adds up | Calls |
|---|---|---|
| Changes a text's number just as the kept side does | That alone | None |
| Removes a rival's line | No side or later writer has removed a line like it | None |
| Brings back a line | The sides, and the lines by writers whom the held author had seen, give B enough | None |
| Anything else | The file as it was, which is read | Up to three |

A bot does not read. It leaves such a conflict open, and decides the file's others.

## Wrong guesses

- **That the earlier version need be read only if R - N is not K - B.** That holds in nearly every keep, as the rival's lines go. Hence the second row.
- **That an edit says which version its author read.** It names the deepest edit that it saw, and depth rises only once a second. On a busy file the version was too old, and a plain keep beside a repeated line was refused.
  So the cut also takes in the pack before the first rival's. With many nodes that can still be up to a second old, which may refuse a keep that adds up.
- **That a line of that version was read.** An edit that an undo holds again is signed after its rival. Two scripts and 4 of 120 detours were refused for the rival's own line. A line that goes is now no evidence of itself.
- **That the changes of several held edits can be summed side by side.** Two that are built on one each show its lines, and each may remove another of them. They are joined first.

## A new line between two rewrites

A keep removed a third author's line if it replaced both neighbours, on main and on a branch alike. The plan was to spare it in `overlay`, but that also serves Git's import, and would have spared a moved line that the kept side brings back.
So `newcomers.rs` is a step after the merge, for both. A line is new if its neighbours still stand, or if its own edit replaced nothing. It stays, below the kept lines, unless the keep puts in its text anyway.

## What it does not catch

- A line that is cut in one edit and pasted in the next is the paster's new line on main, and goes with that side. The result lists it as removed.
- Between files there are only the guesses.
