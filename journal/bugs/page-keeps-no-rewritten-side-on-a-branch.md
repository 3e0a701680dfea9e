# A branch's decision keeps no side that has been rewritten

Area: The web page

**Found by** a tester in a browser. Keeping main's side left the branch with neither.

**Cause.** Only main's planner checked that the kept side still stood.

**Fix.** A branch's does too, in every interface. After any refusal, the page offers to look again.

**Test.** `test_mains_side_is_not_kept_once_it_has_been_rewritten` in `crates/ui/tests/test_ui_branches.py`.

**Cost.** None that was measured.
