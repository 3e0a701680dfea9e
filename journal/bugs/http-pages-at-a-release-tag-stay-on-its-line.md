# HTTP's pages at a release line's tag stay on that line

Area: Clients

**Found by** a tester of clients. The second page had main's files.

**Cause.** A token names no branch.

**Fix.** The cursor names it.

**Test.** `checks/bugs/tests/clients/http-pages-at-a-release-tag-stay-on-its-line.py`.

**Cost.** None that was measured.
