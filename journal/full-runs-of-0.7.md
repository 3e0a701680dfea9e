# The full runs of 0.7

These go on from [the last full runs](the-last-full-runs.md), with [the true loads](true-loads.md) and the method of [where the time goes](where-the-time-goes.md).

## The questions

Each was written down before its run. One machine neither lands 30,000 operations a second nor holds three regions' history, and 24 machines are the fewest whose disks do.

| Run | Question |
|---|---|
| A | Work on the past now has a budget, a watch needs no replay, and the hot file costs less. Do 24 machines of eight cores then hold `peak` at 30,000 a second, from empty to 80 million, through a crash, a power cut, a freeze, a slow disk and a lost disk? If not, which work grows, on which node? |
