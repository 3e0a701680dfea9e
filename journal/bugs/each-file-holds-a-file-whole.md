# With `each_file`, a file among several is held whole

Area: Whole changes

**Found by** a tester of clients. With `each_file` and several files, a file's edit was held and its move applied.

**Cause.** With no claim, the node checked a file's name and its lines apart.

**Fix.** When a node holds one of them, it holds the other too. They wait in two conflicts. The node also holds a delete of a file on which a claim is pending.

The check comes before the save, so by the code a rival that lands in between could get past it. 64 tries across three regions, most 15 ms apart, did not show that. Only a claim for each file would rule it out, and one change's id cannot stand for several claims.

**Test.** [`each-file-among-several-is-whole.py`](../../checks/bugs/tests/whole/each-file-among-several-is-whole.py), `each-file-delete-among-several-splits-no-change.py` beside it, `crates/client/tests/lines/paths.rs`.

**Cost.** None in calls. It takes new nodes.
