# A repeated undo fails after another command

Area: Undo

**Found by** a tester who checked a record of requests against the promises. `undo` gave 75, another undo ran with the same key and `OGV_HOME`, and the repeat failed with "nothing is left to undo". The tree is right.

**Cause.** `undo`, `decide` and `pick` share an outbox, which each of them, `land` and `sync` empty first. A client remembers what it has confirmed for another request, but only in memory.

**Fix.** None yet. To keep that list on disk as it is would be worse: once the undone work is redone, the same words are a new request, and would get the old undo as their answer while nothing is undone. A record on disk may answer only a repeat that finds nothing left to do.

**Test.** `checks/bugs/tests/undo/repeated-undo-succeeds-after-another-command.py`, which is expected to fail.
