# Git's removal of a line that people have moved is held

Area: Git

**Found by** following a lead of a tester. Ada moved a line, and Git deleted it. The import saved nothing and said nothing. If Git moved it elsewhere, the file had it twice.

**Cause.** A move is a removal and an insertion. Both sides had made the removal, so the merge counted it once, and kept the insertion.

**Fix.** The import calls it a clash if a line that was in the file once is in the merge more often than both sides allow. The rules `lines` and `words` of a bot had the same gap,
and now leave such a conflict open. A sync already leaves a file in which both sides made an equal change.

**Test.** [`gits-removal-of-a-reordered-line-is-not-passed-over.sh`](../../checks/bugs/tests/git/gits-removal-of-a-reordered-line-is-not-passed-over.sh), and `a_removal_does_not_merge_with_a_move` in `crates/edit`.

**Cost.** Such a commit now needs a decision, where Git itself would merge it. Each merge of an import counts the file's lines. Not measured.
