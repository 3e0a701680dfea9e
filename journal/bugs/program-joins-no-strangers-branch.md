# A program joins no stranger's branch

Area: Branches and review

**Found by** a reader of the same fix for working copies. A program's old `on(name)`, and a change that it had signed, both landed on another's new branch of that name.

**Cause.** A client kept only the name, and a node took work for whatever was open under it.

**Fix.** A client remembers where it found the branch open, and puts the same question as a working copy. A node refuses a stranger's work whose number shows that it has not seen the branch's start. The second of two signed changes has a higher number, so the client asks again before it sends one that is over two seconds old. Going by stamps would refuse sound work from a slow clock.

**Test.** `checks/bugs/tests/branches/program-joins-no-strangers-branch.py`.

**Cost.** One more small read for a land on a branch that has no work of one's own.
