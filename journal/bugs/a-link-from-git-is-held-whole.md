# A link from Git is held whole

Area: Git

Found by a tester of working copies and Git. Git replaced an edited file by a link. Keeping Git's side gave a regular file.

**Cause.** The mode and the lines waited in two conflicts, and neither makes a link alone.

**Fix.** They are signed as one claim and voided, as a working copy's would be.

**Cost.** One more operation.

**Test.** [`kept-link-is-a-link.sh`](../../checks/bugs/tests/git/kept-link-is-a-link.sh).
