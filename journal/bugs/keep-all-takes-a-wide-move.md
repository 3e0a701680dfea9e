# Keep-all takes a held move of many files

Area: Decisions

**Found by** a tester of overload and limits. It was refused for a move of 70 files, one of whose paths was taken.

**Cause.** Past 64 files, those that only move are read without lines, and joining needs them.

**Fix.** A file whose path is taken is read whole.

**Test.** `checks/bugs/tests/decisions/keep-all-takes-a-wide-move.py`.

**Cost.** One read for each such file.
