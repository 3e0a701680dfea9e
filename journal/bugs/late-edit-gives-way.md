# An edit that is saved late gives way

Area: Whole changes

**Found by** a tester of clusters, and one of clients' records. With `global` placement, an edit was sealed just before a cut. At the heal it displaced one that had landed 10 s before.

**Cause.** The check comes before the seal, and the late edit has the earlier stamp.

**Fix.** Each node remembers its cuts of the last seconds (`duties/late.rs`). When a pack comes that was sealed without work which the node had 1.5 s before the pack was saved, it looks at the files that
changed. An edit of that pack which has taken the lines, name or path of such work gets a `Hold`, unless another copy of it was saved in time. The writer is not asked, so it works after a crash too.

That missed some edits of a node that had been frozen, which a tester of the core had shown with no cut. They were sealed only after it woke, so their packs need not look old. A node now refuses, retryably,
what it checked before it stood still for a second. To refuse every check of that age would have fed an overload.

**Tests.** `checks/bugs/tests/whole/unconfirmed-edit-displaces-nothing.py`, `late-edit-gives-way-after-a-heal.py` and `late-edit-gives-way-after-a-freeze.py` beside it, and the simulator's stories in `stories/late.rs`.

**Still open.** The late edit is in the tree until that `Hold` is saved, which `edit-stalled-in-a-cut-displaces-nothing.py` can see. It stays there if every node of the file has restarted meanwhile.
A [list](late-edit-of-a-list-gives-way.md), a [`Publish`](stalled-publish-gives-way.md) and an [outage](late-edit-gives-way-after-an-outage.md) were mended later.

**Why the moment remains.** These were thought through, and not built.

- The writer cannot drop the pack. From its side, a push that was lost looks like an answer that was lost, and in the second case the pack is saved and others have built on it.
- For the same reason it cannot seal a `Hold` behind the pack during the cut. Nor can it hold the pack back until it has checked again: a push that waits in TCP arrives at the heal all the same.
- A seat cannot refuse an old pack, since it may be the repair of one that was acknowledged.
- No ranking helps. A stamp is the time of signing, so the same two operations arise with either as the late one, and reduction sees only the set.

The general case follows from two histories. A group has the seats W, A and B. W seals the edit `late` and is cut off. The others go on, and land `later` on the same lines.

1. W's push reached A, which makes a majority. A served the edit, and crashed before B or any other group had heard of it.
2. W's push was lost, and A crashed all the same.

W has had no answer, so no node that runs can tell these apart, for as long as A is down. A group must go on with one seat down, and in the first history a reader has seen the pack, so W and B must save it in both.
Its bytes are fixed, and a `Hold` must have the edit as a parent, so the `Hold` is in a later pack. The cut between the two is a token that a client may be given, and the digest at a cut depends on its operations alone.
So either `late` wins at that cut, or it loses to `later` wherever the two meet. But the same two operations also arise with `later` as the one that stalls.

That leaves three ways out, each of which gives up something that the design rests on.

- A pack counts only after a second round, in which its writer or a leader says so. Every write then takes two round trips.
- Reduction reads the packs that operations are in. It would no longer depend on the set alone, and a restored backup could give another tree.
- No read is answered at a cut with a late pack until every node of its files has judged it. That hides the moment only from nodes that ran through the stall: the one that wakes has no past to judge by.
  And reads would wait for a write, which in a second fault may not come.

**Cost.** Each node compares two cuts every 40 ms. While a group is out of reach, an idle node also asks seats for news. Not measured.
