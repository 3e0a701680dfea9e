# The page shows the end of a failed test

Area: The web page

**Found by** a tester in a browser. Only its top showed, with colour codes.

**Cause.** It was shown like a message.

**Fix.** It has its own frame, which starts at the end, and no colour codes.

**Test.** `test_a_failed_test_shows_its_end_in_plain_text` in `crates/ui/tests/test_ui_branches.py`.

**Cost.** None that was measured.
