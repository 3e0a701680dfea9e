# A keep loses no moved line whose text the file has twice

Area: Decisions

**Found by** a tester of lines. The rival had moved one of two `unlock()` lines into the contest. Keeping the other side lost it.

**Cause.** A line counted as moved only if its text was in the whole file once.

**Fix.** The rival's own removals and additions are paired if they are just the same lines, whatever else the file has. If the other end has other changes too, the moved block stays where it is.

**Wrong guess.** Pairing any equal line failed `random-decisions-give-what-was-chosen.py`: an `else {` that the rival had deleted came back, as its new function had one too. So a repeated line among new ones still counts as new.

**Test.** `checks/bugs/tests/decisions/keep-loses-no-moved-line-that-the-file-has-twice.py`.

**Cost.** A rival that only deletes a line in one place, and writes only an equal one in the contest, is taken to have moved it.
