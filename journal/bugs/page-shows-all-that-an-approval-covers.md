# The page shows all that an approval covers

Area: The web page

**Found by** a tester in a browser. A long rewrite or a long line could be approved but not read, and a failed load had no retry.

**Cause.** A diff ended at 2,000 rows, and a line at 4,000 bytes.

**Fix.** Each says what it lacks, and Show all loads the whole file's changes. Every such button can be pressed again after a failure.

**Test.** `test_all_that_an_approval_covers_can_be_read_also_after_a_failure` in `crates/ui/tests/test_ui_branches.py`.

**Cost.** None that was measured.
