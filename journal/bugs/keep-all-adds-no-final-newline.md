# Keeping all adds no final newline

Area: Decisions

Found by a tester of clients. In a file with no final newline, one side removed the last line. Keeping all gave the file a newline that no side had.

**Cause.** A line is the same line with or without its newline, and the tree's form of it was kept.

**Fix.** If the tree and every side that ends the file lack the newline, so does the result.

**Test.** `checks/bugs/tests/decisions/keep-all-adds-no-final-newline.py`.

**On the way.** Nothing failed.

**Cost.** None: it is the client's planning.
