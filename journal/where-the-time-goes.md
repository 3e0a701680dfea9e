# Where the time goes at full size

## The questions

One machine neither lands 30,000 operations a second nor holds three regions' history, so only separate machines can answer these:

1. Do 96 cores hold `peak` at 30,000 a second on 1.5 million files? If not, are the machines busy, is it a few slow ones, or do they wait?
2. What grows on the way to 80 million operations, and what do a crash, a power cut, a freeze, a slow disk and a lost disk cost on the way?

Eight machines a region are the fewest whose disks hold the history.

Twenty-four machines of four cores did not hold it, so the run to 80 million has eight cores on each.
That run collapsed after its first faults. Does the cluster now come through them, and what grows next?
