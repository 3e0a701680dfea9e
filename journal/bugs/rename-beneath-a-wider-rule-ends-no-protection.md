# A rename beneath a wider rule ends no protection

Area: Branches and review

**Found by** a tester of the gate. With rules for `src` and `src/pay`, a rename to `src/payments` ended the stricter one in silence.

**Cause.** Any rule at the new path was enough.

**Fix.** A rule there must ask the same as the one whose path is renamed. That also holds for a directory that is moved into another rule's paths, whose files are deleted and created anew.

**Test.** `checks/bugs/tests/branches/rename-beneath-a-wider-rule-ends-no-protection.py`, and `rename-into-a-weaker-rule-ends-no-protection.py` beside it.

**Cost.** An admin must act first, also if the rule at the new path is stricter.
