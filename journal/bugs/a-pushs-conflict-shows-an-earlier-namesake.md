# A push's conflict shows an earlier namesake

Area: Git

**Found by** a tester who moved a real project. A name was used again, and the pusher's side of a conflict had lines of the closed branch. A merge tool landed them.

**Cause.** A side is worked out from the branch at the cut that its author read. A push reads only main there, and that name then had other work.

**Fix.** A push's side has only the works that it rests on: none, or those that have not been closed.

**Test.** `checks/bugs/tests/git/conflict-of-a-push-shows-no-work-of-an-earlier-namesake.py`.
