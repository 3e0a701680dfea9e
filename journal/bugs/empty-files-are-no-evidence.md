# Empty files are no evidence of a move

Area: Working copies

Found by a tester who tried public bug reports. One directory was removed and another made, each with an empty `mod.rs`. An edit of the old one landed
in the new.

**Cause.** The same name was enough to pair two empty files.

**Fix.** Their directory must have the same name too, or its other files must have gone the same way.

**Cost.** An empty file that is moved alone is deleted and added.

**Test.** [`empty-files-are-no-move.py`](../../checks/bugs/tests/copies/empty-files-are-no-move.py), [`moves.rs`](../../crates/edit/src/text/renames.rs).
