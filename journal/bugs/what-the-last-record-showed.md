# What the last record showed

Area: Clients

**Found by** a tester who checked a record of clients against the promises, on `8c3ffb39`. None was reproduced, and all are still open.

| Seen | Times | Cause |
|---|---|---|
| With a node cut off, a read of a release line failed for good with `not_found`, and advised closing it. Its tag existed. | 1 | As read, `without_tag` takes a tag that it cannot see for one that is gone. |
| `clone --only` of an acknowledged path exited with 1, and not 75, after a read that it called incomplete. | 160, in one episode | Not traced |
| With `global` placement, two racing tags of one name both succeeded. | 4 | Two were in a partition, which the manual allows. Two had only reset connections. |
| `log --since` repeated an edit that was made during a fault. | 4 | Not traced |
| A conflict that had just been seen was missing from a list that was read with its token. | 1 | Not traced. A list that is not exact may leave out a pending change. |

**Fix.** None was tried.

**Test.** None.

**Cost.** None.
