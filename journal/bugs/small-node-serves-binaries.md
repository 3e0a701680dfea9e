# A small node serves binaries

Area: Crashes and limits

Found by a tester of overload. An idle node with 200 MiB refused `cat`, `show` and `undo` of a small binary for ever.

**Cause.** The call held one lease and waited for a second, which the first kept out.

**Fix.** Each lease that one call can hold at once is of its own kind. While a kind has under a sixteenth of the room, the leases of other kinds do not count
against it.

**On the way.** The first design spared the outermost kind. Reading showed that downloads, which hold the lease of an answer, would then keep out the reads of
their own chunks. The older test of the budget expected a first small request to be refused beside a huge one, so it now holds one before it tries the same
boundary. A reviewer found that right, as that refusal was the bug, and made the test hold just a sixteenth, so that a wider exemption fails it.

**Test.** [`small-node-serves-binaries.py`](../../checks/bugs/tests/limits/small-node-serves-binaries.py), and `a_call_does_not_keep_out_its_own_next_lease` in
`net/src/budget.rs`.

**Cost.** The budget can be exceeded by about one lease of each kind.
