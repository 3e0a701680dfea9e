# A branch could not use a moved directory's name again

Area: Branches and review

**Found by** a tester of branches. After `src` was moved to `legacy`, each new file in `src` ended up in `legacy`.

**Cause.** A branch answered with only its base's notes of moves. So no land passed the branch's own note, and each seemed to have missed the move.

**Fix.** A branch answers with its own notes too, and without those that it has taken away.

**Test.** `checks/bugs/tests/branches/branch-uses-a-moved-directorys-name-again.py`

**Cost.** None.
