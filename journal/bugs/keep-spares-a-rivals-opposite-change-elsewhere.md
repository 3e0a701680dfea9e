# Keep spares a rivals opposite change elsewhere

Area: Decisions

**Found by** a tester of the fixes to decisions. The rival had turned one flag off and another on. Keeping a stale edit of the first also took back the second. No release had this: it came with the fix for [repeated lines](keep-loses-no-moved-line-that-the-file-has-twice.md).

**Cause.** Any text that an edit both removed and added passed for a moved line.

**Fix.** `move_signs.rs` judges each such text by what became of its old place. A line that only got a new value has not moved. One that another replaced has moved only if its file has the text once. One that left a place where nothing else happened has moved, even if it arrived among new lines, which the earlier fix lost. Rivals, later writers and other files share this rule.

**Wrong guess.** That lines are a move if both ends have just the same texts. Two opposite flags are such a pair.

**Test.** `checks/bugs/tests/decisions/keep-spares-a-rivals-opposite-change-elsewhere.py`, `checks/bugs/tests/decisions/keep-loses-no-repeated-line-that-was-moved-beside-a-new-one.py`.

**Cost.** A move is still known only by text. Two repeated lines that change places are taken for two edits. So is a repeated line that has rewritten text around it at both ends.
