# A repeated `protect` doubles a rule that it parts

Area: Branches and review

**Found by** a tester who checked clients' records. One rule had two paths. A repeated `protect` of one left the other with two rules.

**Cause.** The other paths first get a rule of their own, and a repeat made that again.

**Fix.** It is not made if an equal rule stands.

**Test.** `checks/bugs/tests/branches/repeated-protect-doubles-no-rule-that-it-parts.py`.

**Cost.** None.
