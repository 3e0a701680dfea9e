# The promises of 0.7

Each run of the check of promises had every kind of fault. [Those of 0.6](promises-of-0.6.md) came before.

| Build | Placement; seed | Operations | Result |
|---|---|---|---|
| `44ed8152` | `global`; 8101 | 46,755 | Nothing broken |
| | `regional`; 8102 | 43,044 | Nothing broken |
| `54bf0331`, with stored notices | `global`; 2101 | 49,204 | `authors_are_told_of_decided` broke in 1 of 703 cases. |
| | `regional`; 2101 | 42,423 | Nothing broken |
| `097c9aa3` | `global`; 2101 | 48,145 | Nothing broken |
| | `regional`; 2101 | 44,969 | Nothing broken |

## The case that broke

Two edits of the hot file raced, with no fault. One client listed the first as held. At every later cut that the judge read, it was in the tree and its rival was held. Its author heard nothing.

So some view had the rival and not yet the work that rests on the first edit. We infer that the author's view got them the other way round, and never had the hold.
That is the open bug of `author-hears-of-a-hold-that-only-another-region-had.py`, which was known only at the heal of a partition.

**The later pass is no cure.** The mends of watches between the two builds are for other cases, and a seed does not repeat a race. The check has no excuse for this case, so its short run in CI can meet it too.

## The upgrade

A real build of 0.6.0 went one region at a time to `44ed8152`, with a step back, at 1,681 operations a second. No call failed, all 178,395 acknowledged operations were found, and the longest landing took 1.9 s.
The same script passed with `54bf0331`.
