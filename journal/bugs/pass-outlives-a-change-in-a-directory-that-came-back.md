# A pass outlives a change in a directory that came back

Area: Branches and review

**Found by** a tester of the fixes to branches. A branch moved a directory into a protected path and back. Each change of main there then ended its pass.

**Cause.** A regression of [counting a pass only for what it saw](pass-from-before-a-rule-counts-only-for-what-it-saw.md). `Laid::inlets` took each move alone.

**Fix.** A move whose directory ends where it began brings nothing in. `target_of`, the first idea, would also pass over a move into a protected path beneath the directory, or one that leaves a part behind. So if one of the branch's moves starts or ends inside the directory of another, every move still counts.

**Test.** `checks/bugs/tests/branches/pass-outlives-a-change-in-a-directory-that-came-back.py`.

**Cost.** None.
