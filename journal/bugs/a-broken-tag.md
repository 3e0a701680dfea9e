# A broken tag

Area: Git

Found by a tester of other testers' suspicions and the manual's caveats. Tags with an empty file or a missing object were left out in silence.

**Cause.** Errors in listing them were dropped.

**Fix.** They are listed under `not_tagged`.

**Cost.** None that is known; not measured.

**Test.** [`broken-tag-is-reported.sh`](../../checks/bugs/tests/git/broken-tag-is-reported.sh).
