# An imported tag holds no move that has no rival

Area: Git

**Found by** reading the fix for edits of lines. A move was held after an import had visited a tag that lacks its file.

**Cause.** The return from a visit retracted its edits of lines, but made each name again. That made older moves and deletes stale.

**Fix.** It retracts the visit's edits of names too, and each path goes back to the file that had it. Before, two visits in a row could leave another file there.

**What failed.** A random test found two faults of the first fix. It brought back a file that one visit had made and the next had deleted, whose second delete was then held. So nothing is retracted in such files.
And a node took a retraction for a stale move, so that its file seemed to be in the way of others.

**Test.** `checks/bugs/tests/git/imported-tag-holds-no-move-that-has-no-rival.py`, and `visits_to_tags_leave_each_file_as_it_was` in `crates/git/tests`.

**Cost.** None.
