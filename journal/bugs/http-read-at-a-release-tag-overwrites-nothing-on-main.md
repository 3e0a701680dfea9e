# A read at a release tag overwrites lines of main

Area: Clients

**Found by** a tester of HTTP. A splice that was counted in a branch's text replaced another line of main, with no conflict.

**Cause.** A draft reads the file again at the read's token, which did not say which tree had been read.

**Fix.** The token of a read on a branch names it. A draft for another tree is refused if the lines differ there. Giving a tag's kind of token would have been simpler, but that leads reads to the branch, and so would silently change programs that compare a branch with main at one cut.

**Test.** `checks/bugs/tests/clients/http-read-at-a-release-tag-overwrites-nothing-on-main.py`.

**Cost.** One more read, for a change that was read elsewhere.
