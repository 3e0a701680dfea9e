# Keeping a track reduced

**Problem.** The rule is a greedy pass over all of a file's edits. A hot file gets millions, at 1,000 a second, and edits arrive late.
Each must cost what it changes, and the answer must equal the definition's exactly. Times here are from a machine that was heavily
loaded with other work; later ones are in [the costs of reduction](costs-of-reduction.md).

## Witnesses

A set of applied edits is the definition's if it is closed under needs, spends no slot twice, and every other edit that could apply at
all has a stronger applied edit that cannot stand with it. (By induction down the ranking: the greedy pass then makes the same choice at
each step.) So the order of work does not matter, only that each held edit ends with such a witness. That allowed three short cuts.

- The edit that displaces others is their witness, so they need no second look. Only what they were holding does.
- When a search finds a witness, every held edit on the way that lacks one is given it.
- A search that has found a witness goes on for as long again, and keeps the deepest.

The last looked useless at first. On two chains that edit the same few places, it was no faster (28 against 20 µs an edit at 16,000),
because the links just before always had a witness nearby. It matters when the applied chain has a stronger dead end beside each link:
each new edit then inherits a useless witness and searches from the fork again. With 3,000 links in a test build that took 0.9 s with it
and 18.9 s without. It stayed, and `a_chain_that_meets_a_comb_costs_its_length` counts the look-ups (18,512 against 95,970).

## Open conflicts are kept, not found

Filing the open edits at each read would have been far less code, but every read reports how many conflicts are open. They are kept in
a ledger instead, with an index from slots to the edits that want them. A quiet drop gets no entry, since rival decisions leave them
for ever; the edit that it dropped remembers it.

Sides are made by really taking hunks out of a scratch copy of the runs. At first each contender scanned the whole file, and then a
shared scan picked runs by the low bits of their maker. That filter passes nearly everything once a file has many makers: reading a
conflict of 1,200 appends went from 5.6 ms to 69 ms as the file grew to 96,000 lines. With an exact set it goes from 2.0 to 19.5 ms.

The first sides redid only those hunks of a held maker that the contender spent from. Taking the end of a held chain settles the edits
under it, so their other hunks were lost. The tests of the decision library found it; the digests could not, as sides enter none.

## Checkpoints

Records refer to each other by order of arrival, so they are small and can stay encoded in the head until an edit needs one. Restoring
is then little more than a copy. The price is two archive entries for each evicted edit: its record, and the way to it from its operation's id.

Open edits stay in the head. With a checkpoint every 256 edits, a held chain of 100,000 made checkpoints cost 615 µs an edit, against
8 µs at 1,000: quadratic, although adding was not. Waiting longer for a larger head, as views do, brings it to 12 to 15 µs.

## What is still slow

- Two chains that take turns at being the deeper really do swap the file at each step. Added one at a time, two of 1,000 took 2.8 s.
  Added as one batch (`Track::add_all`) they swap once and took 4 ms, so callers must batch what they have.
- When n edits contend for one gap and each arrives stronger than all before, each has the others looked at again: 0.9 s in all for 1,200.
  Stamps mostly rise, so this needs clocks that run against the order of arrival.
- A read of a range scans the runs from the nearer end of the file, and a read with sides scans them all once.

## How it was checked

The definition and the incremental version are compared on random histories with lying clients, in random orders, with repeats and with
checkpoints that keep as little as they may. The first 400 seeds passed at once. A run of 20,000 did not: a line could come back into the
file while its writer's record was spilled, which panicked if the line was a blob. A checkpoint now asserts that in test builds,
and a run of 40,000 seeds with assertions and overflow checks passed.

Six bugs were then planted, one at a time, and the 400 seeds caught each: no second look at what a displaced edit held; no reopening of a
quiet copy; a changed record not spilled again; a filing tie broken by arrival; the depth floor off by one; and no check that a chain spends
a slot twice.
