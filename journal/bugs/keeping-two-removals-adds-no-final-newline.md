# Keeping two removals adds no final newline

Area: Decisions

**Found by** a tester of decisions. Two rivals between them removed the last lines of a file with no final newline, and `--all` gave it one.

**Cause.** [The earlier fix](keep-all-adds-no-final-newline.md) took the newline off the last line of the contested stretch. Here no line of that stretch was left.

**Fix.** It comes off whichever line the decision leaves last in the file.

**Test.** [`keeping-two-removals-adds-no-final-newline.py`](../../checks/bugs/tests/decisions/keeping-two-removals-adds-no-final-newline.py). In 506 random conflicts that were decided with `--all`, the fault went from 9 to 0.

**On the way.** Nothing failed.

**Cost.** The decision may write one more line again, with its writer.
