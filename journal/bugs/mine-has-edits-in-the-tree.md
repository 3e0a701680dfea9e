# `--mine` has each conflict that names an edit of yours

Area: Watches and history

Found by a tester of history. Of two authors whose edits stood in the way of a held one, only one found the conflict with `--mine`. Nobody found a
held change that way.

**Cause.** The index and the filter knew only the edit that has the slot under which a conflict is filed.

**Fix.** A list by author looks at the contested files that the author has edited, and the filter asks for every rival of each waiting edit. Each
rival's author gets a notice. A list at an old cut no longer looks at other people's files.

**Test.** `checks/bugs/tests/watches/mine-has-edits-in-the-tree.py` and `a_list_of_conflicts_is_the_models_by_any_filter_at_any_cut`, which now
demands every rival.

**Cost.** A list by author reads each contested file that the author has ever edited. Not measured.
