# A held commit is made on the lines that Git's earlier ones wrote

Area: Git

**Found by** testers of the last fixes, and by random histories of commits, reverts, edits and decisions on unique lines.

- After `--all` had kept a reorder, its revert had one line twice.
- A line that Git added beside a dropped change, and removed again, stayed.
- Keeping a commit removed the lines of a later one that had been kept, or that had landed beside a held revert.
- A line that Git had reverted, and later removed, stayed.

**Cause.** The import looks for an old view that a clashing commit fits, and went by text alone. That view often lacked Git's earlier edits, or had older lines with the same text.

**Fix.**

- Each view is tried with Git's held and later edits made on it, also those that a decision has kept. One that takes them all is preferred. The last resort starts from such a view too.
- A view is passed over if the commit would remove an earlier copy of a line that stands.
- A commit that fits the tree waits if it would be the rival of one of Git's own held edits.
- A line that Git has moved is not taken for a dropped removal.

**Test.** In `checks/bugs/tests/git`: `keeping-gits-swap-back-doubles-no-line.sh`, `keep-all-leaves-no-line-that-git-took-out-after-a-drop.sh`, `keeping-a-commit-spares-a-kept-one-at-the-top.sh`,
`keeping-a-revert-spares-a-later-commit.sh` and `keep-all-takes-gits-removal-of-a-kept-revert.sh`. Also `a_commit_is_made_to_the_lines_that_gits_earlier_ones_wrote` in `crates/git`.

**On the way.** Of 2,100 random histories of up to 11 steps, 106 doubled a line, lost one or brought one back, and now 17 do. Five of those passed before. Without the preference for a view that takes all edits, it is 21.
Lines that both sides moved are not counted, as `--all` keeps those twice by design. Nor are about 20 histories, before and after, in which a kept commit goes on from a dropped one and so makes part of it again.

Building on dropped edits too was worse, as keeping the commit brought their lines back. Editing the present file before trying kept edits left 51.

Three of the shortest that are left have scripts. In `revert-on-an-idle-keep-all-leaves-no-line.sh`, a decision that changes no line cannot be told from a drop.
In `keeping-a-revert-spares-a-commit-after-an-equal-reorder.sh`, the tree has Git's text again, so the import does not look for held edits. Its last step, which then writes Git's file, would have to change too.
In `keeping-a-commit-after-a-kept-reorder-doubles-no-line.sh`, the held side's base has the line in its old place and its new one. Others need a commit to lines that no one view has all of.

**Cost.** A commit to a file with an open conflict waits for the commits before it, and takes two more reads. A clash may read all of the views that are tried, about 40, where it stopped at the first that fitted. Not measured.
