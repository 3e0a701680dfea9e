# A list entry is not doubled between attempts

Area: Whole changes

**Found by** the simulator. A change was voided and kept while its client was stalled. The client then made its entries again, and keeping that attempt doubled them.

**Cause.** The driver took edits that a decision had settled for stale ones. The new entries had the same text, but were other lines.

**Fix.** A driver makes no further attempt once it reads that an edit is settled. An entry that is made again is credited to the first attempt, so a decision that crosses the attempt finds the same line.

**Tests.** `checks/bugs/tests/whole/list-entry-is-not-doubled-between-attempts.py`, which replaces a replay of seeds that no longer showed it, and two in `crates/client/tests/lines/lists.rs`.
A first scene, with a stored change that is sent again, showed nothing: only a running `land` has the plan to make entries from.

**Cost.** None.
