# A mirror beside `git gc` lacks no object

Area: Git

**Found by** a tester of assumptions. The mirror did not write a blob that a cruft pack had, a running `git gc` dropped it, and the branch could no longer be cloned.

**Cause.** An export took any packed object to be there for good.

**Fix.** It leaves a blob unwritten only if the branch's tip or the last imported commit has it at that path. It writes every tree and commit that it makes.

**What was rejected.** Touching the pack that has the object, as Git does. That rests on times of files and on what a gc has read so far, where this rests only on what is reachable.

**Test.** [`mirror-beside-gc-lacks-no-object.py`](../../checks/bugs/tests/git/mirror-beside-gc-lacks-no-object.py).

**Cost.** A moved or reverted file is stored again until the next gc, and a whole export stores all its trees again. Each blob that Git has takes a look-up by path.
