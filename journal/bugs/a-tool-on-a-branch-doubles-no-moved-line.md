# A tool on a branch doubles no moved line

Area: Decisions

**Found by** a tester of clients. Two authors moved one line, and `git merge-file` left it twice. Main refused that, and a branch took it.

**Cause.** A branch's copy of the step lacked main's check.

**Fix.** Both call one check, and so does `pick --tool`.

**Test.** `checks/bugs/tests/branches/tool-on-a-branch-doubles-no-moved-line.py`.
