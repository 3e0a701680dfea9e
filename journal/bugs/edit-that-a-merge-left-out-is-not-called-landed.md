# An edit that a merge left out is not called landed

Area: Clients

**Found by** a tester of clients. A merge by hand left the contested line alone and mended a typo elsewhere. The author of the dropped edit was told `held: false`.

**Cause.** Any new line of the decision in that file counted as a merge of the edit.

**Fix.** A line counts only if it is in the place that the edit was for. That is found by following the gaps that it spends back to those of the edit.

**Test.** `checks/bugs/tests/clients/edit-that-a-merge-left-out-is-not-called-landed.py`.

**Cost.** The result of an edit that was merged by hand reads the edits that made those lines.
