# A bot lands no third of a lock file

Area: Decisions

**Found by** a tester of clients. A tool died within a pipeline, and `resolve` landed 30% of a real `Cargo.lock`.

**Cause.** The check for a halved result counted each text that the sides shared once, but every line of the result. A lock file repeats most of its bytes.

**Fix.** Each text counts once in both, which still lets `sort -u` pass.

**Test.** `checks/bugs/tests/decisions/bot-lands-no-third-of-a-lock-file.py`.
