# A keep doubles a line that a rival keep had moved

Area: Decisions

**Found by** a tester of the fixes for decisions. Keeping an edit against an earlier keep that had moved the line beside it leaves that line twice.

**Cause,** as read from the code. It came with [the fix](a-detour-changes-a-later-decision.md) that counts such a keep as no rival, so its move is not taken back. That fix stays, as its bug lost a line. It should apply only to keeps of copies.

**Fix.** None has been tried, and the bug is open.

**Test.** `checks/bugs/tests/decisions/keep-doubles-no-line-that-a-rival-keep-had-moved.py`.
