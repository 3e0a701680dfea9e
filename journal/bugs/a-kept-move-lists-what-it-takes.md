# A kept move lists what it takes along

Area: Whole changes

**Found by** a tester of directory moves. A regression: keeping a held move also moved files added since, with no word.

**Cause.** The decision renamed them and noted nothing in its account.

**Fix.** Its result names each file that it takes, and each whose new path is taken.

**Test.** [`kept-move-lists-what-it-takes-along.py`](../../checks/bugs/tests/whole/kept-move-lists-what-it-takes-along.py).

**A test that was wrong.** `new-file-follows-a-kept-move.py` asserted that the decision's `left` is empty, against the manual. It now asserts exactly which file is listed.

**Cost.** None.
