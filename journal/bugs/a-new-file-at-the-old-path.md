# A new file at the old path of a move

Area: Working copies

Found by a tester of the fixes to working copies and Git. After `ogv mv a b`, a new `a` and `mv b c`, the move was forgotten.

**Cause.** [Taking a move back](a-move-that-is-taken-back.md) needed only some file at the old path.

**Fix.** It is decided after moves have been paired.

**Cost.** None that is known; not measured.

**Test.** [`new-file-at-the-old-path-keeps-the-move.sh`](../../checks/bugs/tests/copies/new-file-at-the-old-path-keeps-the-move.sh).
