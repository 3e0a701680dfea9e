# Squashes, stalled mirrors and the log of imported history

Area: Git

**Found by** using import and export as a team with pull requests and releases would.

**A squash brought undone lines back.** It has an export's changes, and neither descends from it nor need name it. Three ways to know one were weighed.

| Way | Why, or why not |
|---|---|
| Its trailers | Hosts replace the message. A cherry-pick has them too, without the export's earlier changes. |
| The file's history in ogv | It cannot tell a squash from a change that Git means to make again. |
| **Each file against the exports on the repository's branches** | It needs the branch in the clone. It covers new files, deletes and renames, through the code for true merges. |

A file counts if its diff from the parent is no shorter than the way through the export. A rewrite of lines that the export removed passes that test too, so the export must also add a line, or merge cleanly.
If Git has had the change before, it is Git's own. A squash that rewrites an exported line is not known in that file.

**Without the branch,** history cannot say what Git means, but it can say that people have made the change and taken it back. Such a change is held (`import/repeats.rs`). That first covered only lines that Git adds.
It now covers removed and moved lines, new files, deletes, names, modes and binaries. Recording each export in ogv was weighed: an export would need the right to write, and older ones would have no record.

- The view before the edit that took the change back is that edit's own cut, less its pack. The first try read the pack of the operation before it. For a change to several files that has only the claim, so the removal was not seen.
- If both sides have made a change and Git then reverts it, people's view before that edit has the revert too. So a line that they typed counts only if an earlier version of Git's has it.
- A random test found a move that was taken back by hand, in 3 of 120 stories: the line is in every view, so its place must be compared.
- Twelve fresh seeds of that test, 2,400 stories, found 7 in which a new line came in twice, as its move had been undone. Those are held now, and nothing comes in. The seeds 2001 to 2004, 2011 to 2014 and 2021 to 2024, with `FILES=200`, do not all pass:
  5 stories hold a later commit that could have landed, and in 12 keeping Git's side leaves a line of people's that Git has moved or dropped. Git's base never had that line, so nothing says that the two are one. That is a known issue.
- It costs one look at the log for each file that a later import adds, 64 at a time. That was not measured.

**One file stalled a mirror,** and the changes behind it then became one commit. Ending the mirror would tell its operator sooner, but any key could still stop it. So the branch keeps its last good version of that file. Leaving the file out would delete it in a merge.

**`log --since` missed a rebased commit.** The stamp is now the commit's date, as Git filters by. Going by the time of import would list all of history after a first import, so that only gives a hint.

**A range between tags had main's commits.** A tag on a branch gets its cut after the merge. Importing the branch first would cost main's commits their tokens. So the visit lists the commits that the tag lacks, and the log leaves those out, for one more indexed call.

**An undo of the importer took back its visits,** which bear its name. An undo by author now passes over an import's operations that have no author in Git.

**Tests.** `squash*`, `random-squashes-*`, `one-attribute-*`, `mirror-keeps-authors-*` and `log-*` in [`checks/bugs/tests/git`](../../checks/bugs/tests/git), and `crates/git/tests/git/export.rs`.
