# A session submits no stranger's branch

Area: Branches and review

**Found by** a tester of clients. An MCP session's branch had been merged, and someone had started another of that name. The session's `submit` merged that unfinished work.

**Cause.** Only lands asked whether the branch was still the one that the client had joined.

**Fix.** A submit, a close and a review ask too, if the client is on a branch of that name and gives no state. That covers MCP and a program's `on(name)`. `ogv submit` and `ogv close` ask the same of their working copy.

**Test.** `checks/bugs/tests/branches/mcp-submits-no-strangers-branch.py`, `checks/bugs/tests/branches/name-of-an-ended-branch-ends-no-strangers.py`.

**Cost.** Those two commands read the branch once more.
