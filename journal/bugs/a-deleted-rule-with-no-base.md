# A deleted rule whose text is not at hand

Area: Working copies

Found by a tester of clients. With `.ogv/bases` gone, deleting `.gitignore` landed the 1,101 files that it had hidden.

**Cause.** A rule whose earlier version was not on the disk counted as none.

**Fix.** It is fetched, along with the files that may have moved.

**Cost.** `diff` needs the cluster in that case.

**Test.** [`deleted-rule-is-fetched.sh`](../../checks/bugs/tests/copies/deleted-rule-is-fetched.sh).
