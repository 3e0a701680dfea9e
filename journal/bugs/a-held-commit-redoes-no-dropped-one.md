# A held commit does not redo a dropped one beside it

Area: Git

**Found by** following a lead of a tester. A commit that deleted a line was dropped. The next one changed the line below, and keeping it removed both.

**Cause.** No version fitted, so the commit was made on an old one, over each whole stretch in which Git's text differed from that. The dropped removal was part of the stretch.

**Fix.** An earlier change of Git's is first taken out of both its versions, if the lines that it removed still stand and the commit does not change the lines that it wrote.

**Test.** [`keep-all-redoes-no-dropped-removal.sh`](../../checks/bugs/tests/git/keep-all-redoes-no-dropped-removal.sh), and `a_held_commit_does_not_redo_a_dropped_one_beside_it` in `crates/git`.

**Cost.** Three more diffs for such a clash. Not measured.
