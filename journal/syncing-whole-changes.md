# Syncing whole changes

## The problem

A sync went file by file. If someone renamed a function in two files, and you had an edit beside it in one, you got the other, and a program that no longer ran. The exit status was 0.

## Options

| Option | Why not |
|---|---|
| Refuse the whole sync, as Git does | The simplest, and the copy is then always one cut. But a script that follows the released docs expects `left` and status 0. And one file that can never be written, such as a name that differs only in case, would stop every sync for good. Not built. |
| Sync to the last cut before the clash | Changes have no agreed order, and finding that cut takes a search. Unrelated later work would wait too. Not built. |
| **Leave the files that were changed together with the one that stays** | Chosen |

The rule must be applied again to each file that it leaves. If `f` stays, so does `g`, of the same change. Then `g` misses an earlier change that it shared with `h`, so `h` stays too. The files' histories
give those links, so a sync with no clash costs nothing more. Past 2,000 files it stops following, and brings nothing.

It does not know that a change to another file *calls* the renamed function. `sync --merge` is the way to get one whole cut.

## Knowing beforehand

A file in the way, or one that a program is writing, used to be found while the steps were taken, when others were done already. Now both are looked for first.
What is left is a save in the instant between. I first made that exit with 75. But `checks/saves.py`, which is written as a user's program would be, expects 0 there, as the docs promised. So the sync now goes
round again by itself, and fails only if the saved file then clashes. In 40 rounds with 3,717 saves and 12 kills, no line was lost or doubled, and no file stayed behind.

## Merging locally

Markers are seven characters wide, as editors expect, unless a version of the file has such a line already. The index remembers the width for just the files that a sync marked, so text that
merely looks like a marker still lands. Everything that cannot take markers is handled in one way: the tree's version takes the path, and the user's is copied to `NAME.yours`, which is withheld.
Keeping the user's binary in place would have let the next land replace the other side's with no conflict.
