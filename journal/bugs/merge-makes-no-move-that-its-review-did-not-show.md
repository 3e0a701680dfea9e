# A merge makes no move that its review did not show

Area: Branches and review

**Found by** a tester of the gate. A branch renamed a directory that only it had, which showed as one added file. Its merge moved another's later file out of a protected path.

**Cause.** The move leaves a note, which takes later files along, and every report left notes out.

**Fix.** A branch's report lists each move of a directory that no renamed file shows, as a rename whose paths end in `/`. So every interface has it. `diff` names it on standard error, as a patch has no form for it. To drop the note was not chosen: work of others on the branch must still follow it.

**Test.** `checks/bugs/tests/branches/merge-makes-no-move-that-its-review-did-not-show.py`.

**Cost.** A report's `files` may have a directory.
