# A plain move whose base is not at hand

Area: Working copies

Found by a tester of clients. With `.ogv/bases` gone, `sync --merge` missed a plain `mv` of an edited file, and the file forked.

**Cause.** The sync did not fetch missing files to compare them.

**Fix.** It does, as a land does. This came with [the marking of guesses](a-guessed-move-stays-a-guess.md).

**Cost.** Those reads.

**Test.** [`merge-finds-a-move-without-bases.sh`](../../checks/bugs/tests/copies/merge-finds-a-move-without-bases.sh).
