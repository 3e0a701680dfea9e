# A keep loses a line that equals one that was moved on

Area: Decisions

**Found by** a tester of the fix for [a line that is moved twice](a-line-that-is-moved-twice-is-doubled.md), which caused it. The kept side had two equal lines. Its rival and then a third author had moved the second, and the keep left out the first.

**Cause.** The line to leave out was found by its text, and the first match was taken.

**Fix.** A line is left out only if the rival's stretches had no other with its text. Otherwise the kept side comes whole.

**Test.** `checks/bugs/tests/decisions/keep-loses-no-line-that-equals-one-moved-on.py`.

**Cost.** Such a line is then both in the kept side and where it was moved to, as it was before the first fix.
