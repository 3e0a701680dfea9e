# The full load on separate machines

## The questions

One machine does not land 30,000 operations a second, and its disk does not hold three regions' history. So only separate machines can answer these:

1. How many cores hold `peak` at 30,000 a second on 1.5 million files?
2. Does that last to 80 million operations, through a crash, a power cut, a freeze, a slow disk and a lost disk?
3. What does a region's partition of 60 s cost at that load?

Eight machines a region are the fewest whose disks hold the history. [With two cores each](first-run-on-separate-machines.md) they did not hold 5,000 a second, so these runs begin with more.
