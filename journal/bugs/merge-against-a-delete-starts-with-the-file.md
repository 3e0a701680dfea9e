# A merge against a held delete starts with the file

Area: The web page

A tester of the page found that with an edit in the tree and a delete held, *Merge by hand* started empty, although it said that it starts as the tree has it. Recording that wiped the file.

`Conflict::with_unopposed` takes each held side that meets no other. A delete is one side, from the whole file to nothing. The edits that oppose it have no sides, so that the file is shown only once. The delete therefore looked unopposed.

A side that would leave nothing of the file is now never taken. The fix goes by the side and not by what its contender proposes, since a held change of several files is one contender, which may propose lines.

`test_a_merge_against_a_held_delete_starts_with_the_file` in `crates/ui/tests/test_ui_merging.py` shows both cases. It costs nothing.
