# A new file follows a move that is landing

Area: Whole changes

**Found by** a tester under load. A move and a new file landed at once in two regions, and the file stayed behind.

**Cause.** One new file has no claim. Its author asked about moves before saving it, and the move looked before it was saved, so neither saw the other.

**Fix.** The author now looks after saving too, and waits for any move that is landing above the file. If that has left the file behind, a further change moves it. A move that this look misses looks later, and takes the file along. Python, MCP and Rust plans now also note the cut that they were made at.

Claiming every new file would have done it with no new code, but would make a lone new file depend on every replica group.

**Test.** [`new-file-follows-a-landing-move.py`](../../checks/bugs/tests/whole/new-file-follows-a-landing-move.py), `crates/client/tests/lines/paths.rs`.

**Cost.** Two more calls after an unclaimed change with a path in a directory, of which one asks every replica group and gives up after two seconds; and one more before it for a plan. Not measured. It adds the query `Moving`. With older nodes, or if the client dies just then, the file stays as before.
