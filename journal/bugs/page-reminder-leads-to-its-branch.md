# The page's reminder of a merge leads to its branch

Area: The web page

**Found by** a tester in a browser. It led to "Not found".

**Cause.** The typed merge did not note its branch.

**Fix.** It does. A branch's conflict also says that deciding it makes you an author.

**Test.** `test_the_reminder_of_a_merge_leads_to_its_branch` in `crates/ui/tests/test_ui_branches.py`.

**Cost.** None that was measured.
