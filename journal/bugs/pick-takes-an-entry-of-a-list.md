# A pick takes an entry of a list

Area: Branches and review

**Found by** a reader of users' reports. A pick to a release line was refused over its changelog's entry.

**Cause.** A list was merged as any other file.

**Fix.** If a change that only adds to a list clashes, each entry goes beside whichever neighbour the file has.

**Test.** `checks/bugs/tests/branches/pick-takes-an-entry-of-a-list.py`.

**Cost.** A read of the rules on a clash.
