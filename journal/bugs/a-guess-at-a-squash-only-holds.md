# A guess at a squash only holds

Area: Git

**The problem.** Git does not record a squash, so the import guessed one from text. Each wrong guess lost work in silence. Two rounds of repairs had narrowed the guesses, and left these:

| The guess | What it lost | Now |
|---|---|---|
| A commit that is like an export is its squash, unless the old text is back | Git's line, if people had replaced theirs | Taken only where the tree has all of the export's change, and only in an exact commit |
| People once had all of Git's change and went on, so need not be asked | The same, with no export at all. Also a binary. | Deleted. It is held. |
| Git's last version is just the tree's file, so it squashed that | People's line, once Git reverted | Deleted |
| An unmerged export has the line, so Git has it from there | The same. Beside a mirror, every line is in an export. | Only if some commit's message has that export's token |
| A line with no letter, or one that the file has already, is never people's | An undone line came back | Known by its place in an earlier version |
| What both have removed, Git may put back | People's removal | Held |

We first meant to change only the first and the third. The second was found by reading what happens to a file once the guess is refused: Git's line was then left out by another rule.

**A merge that keeps one side.** The refusal of another branch advised `git merge -s ours`, which discards all that the other parent has, exports included. It now advises a plain merge.
A merge with just one parent's tree is also held, in each file where only another parent had people's work. A merge that resolves a clash by hand is believed, as someone has looked at it.

**Cost.** After a squash with no token in its message, Git's next change to those lines is held. In `random-squashes-bring-back-nothing.py` that is 4 of the 120 files.
Over 20 rounds of export and squash, in which 30% of Git's edits went to people's lines, 14 of Git's 60 commits were held, against none in 0.5. With the token, or a merge after the squash, none was.
A fix that both sides made, and that people have since improved, is now a conflict too, as in Git.

**Tests.** In [`checks/bugs/tests/git`](../../checks/bugs/tests/git): `commit-that-is-like-*`, `gits-revert-spares-*`, `squash-without-its-branch-*` and `merge-that-keeps-one-side-erases-no-work.py`.
