# A pass counts only for the protected files that it saw

Area: Branches and review

**Found by** a tester of the gate. A file of main followed a branch's move into a protected path, and the test needed it. It was deleted on main, and the pass still counted.

**Cause.** A pass ends only if the rule's paths change on main, and that file lay outside them.

**Fix.** No pass is recorded while the branch takes a file of main into the paths of a rule that has tests. Such a tree could not be merged anyway, and the queue never tested one. A pass that is signed by hand, or before the rule, [came later](pass-from-before-a-rule-counts-only-for-what-it-saw.md).

**Test.** `checks/bugs/tests/branches/pass-counts-only-for-the-protected-files-that-it-saw.py`.

**Cost.** A pass takes one more query.
