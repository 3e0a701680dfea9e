# Keeping all omits a replaced line that was held again

Area: Decisions

Found by a tester of clients. A dropped line was held again by an undo, and its author then rewrote it. `--all` kept both versions.

**Cause.** What a held edit removes was taken only out of the lines that stood in the tree, and not out of the blocks that others bring.

**Fix.** It is taken out of both.

**Test.** `checks/bugs/tests/decisions/keep-all-omits-a-replaced-line-that-was-held-again.sh`.

**On the way.** Nothing failed.

**Cost.** None: it is the client's planning.
