# A keep on a branch leaves its rival's lines

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. If the two sides only touched, the file got both, which neither side had shown.

**Cause.** The conflict shows touching changes as one stretch, but the keep merged them as two.

**Fix.** The keep takes each stretch as it is shown. In a list it does not, since entries contend with nothing.

**Test.** `checks/bugs/tests/branches/keep-on-a-branch-takes-out-a-rival-beside-it.py`.

**Cost.** Such a keep now removes lines, which its result names. `--all` keeps both.
