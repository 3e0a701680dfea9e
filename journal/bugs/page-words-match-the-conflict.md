# The page's words match the conflict

Area: The web page

A tester of the page found four places where it misled.

| What it did | Cause | Now |
|---|---|---|
| "Already decided" for an unknown id, or a wrong `?at=` | Every `not_found` got those words | It shows the error's own message |
| "Drop the 2 others" dropped one | It counted contenders in the tree, which stay | It says "and drop what is held", or "in place of its rivals" |
| A merge of two renames was refused only after it was typed | Only *Keep all* was planned ahead | A merge is planned ahead too, and its button is disabled with the reason |
| Two Latin-1 sides looked alike | Every byte outside UTF-8 became one replacement character | Each is spelled out, as `‹0xE9›`, in files, diffs and searches |

The last three tests of `crates/ui/tests/test_ui_deciding.py` and the last of `test_ui_merging.py` show them. Showing a conflict costs one more plan of a decision, which was not measured.
