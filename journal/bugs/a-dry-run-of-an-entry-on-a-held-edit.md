# A dry run knows that an entry waits with a held edit

Area: Working copies

**Found by** a tester of clients. `land --dry-run` said that an entry in a list would land, and it was held.

**Cause.** The dry run made every stale entry again. One that is built on the copy's held edit is not made again, and waits with that edit.

**Fix.** The dry run leaves such an entry as it is.

The tester also saw the opposite once, in a file of repeated lines with no final newline: the dry run said held, and a node kept the entry. A plain append to such a file does not show it, and it was not followed up.

**Test.** [`dry-run-foresees-a-list-entry.sh`](../../checks/bugs/tests/copies/dry-run-foresees-a-list-entry.sh).

**Cost.** None.
