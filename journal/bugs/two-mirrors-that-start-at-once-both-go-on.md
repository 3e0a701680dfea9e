# Two mirrors that start at once both go on

Area: Git

**Found by** a tester of Git. One ended with `cannot write to`.

**Cause.** Both wrote the same commit. `gix` then kept no lock, which the mirror tried to flush. With different commits, the loser's first round failed too.

**Fix.** A reference that has the wanted value is done. A mirror whose branch has moved starts its round again, at a cut that is not behind the branch.

**Test.** `checks/bugs/tests/git/two-mirrors-that-start-at-once-both-go-on.py`.

**Cost.** None that was measured.
