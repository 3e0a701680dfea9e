# The page says what a decision did

Area: The web page

A tester of the page found three wrong statements.

| What it said | Cause | Now |
|---|---|---|
| *Keep this* on a side that had been rewritten said "Decided", and the file kept the rewrite | Keeping a side in the tree only drops what is held | The button is *Keep the rewrite*, and says that the old lines do not come back |
| A decision that was itself held claimed to have removed lines | `removed` is what the plan would remove | A held decision says only that it is held |
| A withdrawn decision was listed like any other | The log lists a claim whatever its end | History and Activity look up each change's steps, and mark it as withdrawn |

The tests are `test_a_rewritten_side_does_not_offer_its_old_lines` and `test_a_decision_that_is_held_claims_no_effect` in `crates/ui/tests/test_ui_deciding.py`, and
`test_a_decision_that_was_withdrawn_is_listed_as_that` in `test_ui_merging.py`. The first try at the last one made the decision stale by an edit of its lines. A node refuses that before anything is saved, so nothing was listed.
It takes a delete of one of its files to have it saved and withdrawn.

The look-up is one more call for each row, all sent at once: up to 100 for a page of History, and 60 a second for Activity. That was not measured. A row of Activity that came while its change was landing is not looked up again.

A second trial found more that was left unsaid. Each has a test at the end of `test_ui_deciding.py` or `test_ui_views.py`.

| What it did | Now |
|---|---|
| The list of lost lines stopped at 12, and said "0 held lines" of a move or a delete | It offers the rest, and says "a held edit" |
| A held change read "named X; deleted" | Each edit names the path that its file has, in every interface |
| A reload lost the reason, and after deciding said "Not found" | The tab keeps the reason and the decision's id |
| Nothing showed while connecting or sending, and "Looking…" outlived a failed search | Each says what it waits for, or has found |
| A merge lost CRLF if the tree's side had no ending left | The contenders' endings decide then |
| An author in the wrong case gave "0 operations" | It offers the right name |
