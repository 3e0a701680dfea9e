# A late undo on a branch takes no newer work

Area: Branches and review

**Found by** a tester of the promises. The late undo of a new file removed it, with another's newer line.

**Cause.** The check for displaced work looked only at a work's own edits, and an undo only gives others up.

**Fix.** It also looks at the edits that the work gives up or brings back, and at whether newer ones need their files or lines.

**Test.** `checks/bugs/tests/branches/late-undo-on-a-branch-takes-no-newer-work.py`.

**Cost.** A late decision is refused if newer work is in the place of an edit that it drops.
