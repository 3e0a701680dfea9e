# A change that was read on main overwrites a branch's lines

Area: Branches and review

**Found by** a tester of HTTP. A draft that a rule had refused was posted for a branch, and removed a colleague's line there.

**Cause.** As for [a read at a release tag](http-read-at-a-release-tag-overwrites-nothing-on-main.md).

**Fix.** The same. A token that names no branch counts as main's.

**Test.** `checks/bugs/tests/branches/http-change-that-was-read-on-main-spares-a-branchs-lines.py`.

**Cost.** A program that drafts on a branch with another token than its read's is refused, if the file differs from main's.
