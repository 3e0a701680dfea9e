# A keep doubles a line that a rival keep had moved

Area: Decisions

**Found by** a tester of the fixes for decisions. Keeping an edit against an earlier keep that had moved the line beside it leaves that line twice.

**Cause,** as read from the code. It came with [the fix](a-detour-changes-a-later-decision.md) that counts such a keep as no rival, so its move is not taken back. That fix stays, as its bug lost a line.

**Fix.** A decision only guards if it has parted no two neighbours that the kept side parts too. To ask whether it kept a copy, as first proposed, was not tried: a plain keep also guards the lines that it brings back.

**Cost.** None that was measured.

**Test.** `checks/bugs/tests/decisions/keep-doubles-no-line-that-a-rival-keep-had-moved.py`.
