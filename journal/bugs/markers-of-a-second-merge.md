# Markers of a second merge

Area: Working copies

Found by a tester of working copies and Git. A second `sync --merge` wrote wider markers, and those landed.

**Cause.** Only the first width was kept.

**Fix.** All are. The stored form is the same.

**Cost.** None that is known; not measured.

**Test.** [`second-merges-markers-stay-out.sh`](../../checks/bugs/tests/copies/second-merges-markers-stay-out.sh).
