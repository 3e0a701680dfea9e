# Work that is sent late displaces nothing

Area: Branches and review

**Found by** a reviewer and a tester of the fixes to late work. A kept land pushed newer edits into a conflict. Of two changes that were signed before a close, the second opened the branch again.

**Cause.** Work is laid by the number that it was signed with. And a node looked closer only at a number below the next, although a session counts on past what it has sent.

**Fix.** A node refuses work that is over two seconds old and would displace an edit. It also checks that the name's last work is still open, whatever the number. To hold such work instead would need an act that 0.4.0 cannot read.

**Test.** `checks/bugs/tests/branches/work-that-is-sent-late-displaces-nothing.py`, `checks/bugs/tests/branches/second-signed-change-opens-no-closed-branch.py`.

**Cost.** One more small read for each work. [A change of several works](large-late-change-displaces-nothing.md) and [a node that has not heard of the rival](far-node-heeds-a-close-and-a-rival.md) came later.
