# The delete of a secret lands when its directory is named

Area: Working copies

Found by a tester of the last fixes. `rm -r old; ogv land old` left `old/.env` in the tree, in silence, as a similar untracked one was elsewhere.

**Cause.** [An earlier fix](moved-secret-outlives-a-second-land.md) split such a pair only if the old path itself was named.

**Fix.** It is split if what is named has the old path and not the new.

**Test.** `checks/bugs/tests/copies/delete-of-a-secret-lands-or-is-named.sh`.

**On the way.** A land with no paths still cannot tell this from a move. It leaves the file, and lists the new one as skipped.

**Cost.** None.
