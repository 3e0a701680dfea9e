# Keeping all doubles no line of a changed block

Area: Decisions

Found by a developer, with random stories of working copies. A working copy changed one line of its held block and landed it again. A late decision or
an undo brought the first block back, and keeping all gave both whole.

**Cause.** [The earlier fix](keeping-all-doubles-no-line-that-was-landed-again.md) knew a block only if all of it stood there again.

**Fix.** The two are compared by a diff. If half or more of the old block's lines with words are in the new one, each of those is there once, and the
others are woven in.

**Test.** `checks/bugs/tests/decisions/keeping-all-doubles-no-line-of-a-changed-block.py`.

**On the way.** Leaving out whatever its author had withdrawn was weighed. But a view cannot always tell a withdrawal from a drop, and a shown line
would then be lost in silence.

**Cost.** None: it is the client's planning.
