# The page keeps a review's remark

Area: The web page

**Found by** a tester in a browser. It was gone after a look at a file.

**Cause.** Only its field held it.

**Fix.** The tab keeps it until the review is sent.

**Test.** `test_a_remark_outlasts_a_look_at_a_file` in `crates/ui/tests/test_ui_branches.py`.

**Cost.** None that was measured.
