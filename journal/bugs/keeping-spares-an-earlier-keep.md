# Keeping an edit spares what was kept before it

Area: Decisions

**Found by** the work on [an earlier fix](keeping-gits-last-commit.md). Git's held commits waited in two conflicts. Keeping one side in each took back lines of the first.

**Cause.** The second decision still took the old rival for what stood there, and so took the first decision's lines for rewrites of the rival's. The same befell any two authors who had edited different lines of a block that a third replaced.

**Fix.** A rival counts no more once all its lines are gone and others of the kept side's base stand in their place. Nor does a decision that has placed what the kept edit is built on. The kept edit then makes only its own change.
If another rival still stands, the kept edit spares each end of its stretch that it does not change, up to a line that a decision has put back.

**Test.** [`keeping-gits-commits-in-two-conflicts-gives-its-file.sh`](../../checks/bugs/tests/git/keeping-gits-commits-in-two-conflicts-gives-its-file.sh), and `keeping_an_edit_spares_what_was_kept_against_the_same_rival` in `crates/edit`.

**On the way.** The first version had only the first rule. Random histories of imports showed the decision itself listed as the rival. They and a tester then showed the case of a rival that still stands:
`keeping-a-commit-spares-a-kept-one-beside-it.sh` and `second-keep-spares-the-first-against-a-rival-of-two-hunks.py`.

**Cost.** None.
