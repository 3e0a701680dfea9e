# A pick passes over a delete in silence

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. An earlier pick had brought the file, and main had renamed it since.

**Cause.** A picked file has an id of its own, so it is found only by its path. The delete of a file that is not there changes nothing.

**Fix.** The result names the file under `left`. A refusal would stop every fix that also deletes a file which the release line never had.

**Test.** `checks/bugs/tests/branches/pick-of-a-delete-leaves-no-half-in-silence.py`.

**Cost.** None.
