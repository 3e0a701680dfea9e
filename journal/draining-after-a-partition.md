# Draining after a partition

## The question

In [run D](where-the-time-goes.md) a heal took all regions down to a tenth of their rate, and the backlog was not gone 108 s later. Is that the copying of packs, or something else?

`cluster cut` cannot show it, since clients reach both sides and so build no backlog. `benches/partition.py` gives each region a network namespace, and cuts `west` off with its clients.
Each run below was made once, with the release build of `57b65d36`: three nodes and three generators on four cores of a busy machine, and `peak` at 1,000 a second. That load needs about 2.4 cores. No answer was wrong.

| Placement | Cut; files | `west`'s view had no lag | The other regions | `west`'s backlog was gone |
|---|---|---|---|---|
| `global` | 40 s; 20,000 | Within 5 s | `east` fell to 40% for a second | After about 44 s |
| `global` | 60 s; 50,000 | Within 10 s | `east` fell behind too | Never. The rate had not held before the heal either, and just afterwards the host took up to 70% of a core. |
| `regional` | 60 s; 50,000 | Within 5 s | `east` stood still in three seconds of the first seven, and had caught up after 17 s | Not in 60 s. It had fallen from 12,700 to 3,900, by 800 a second. |

## What it shows

**Stores and views are not the limit.** They are level in seconds. With `global` placement the rest is the clients' backlog, which drains at whatever rate the region has to spare.
We did not reproduce run D's fall to a tenth. That build had a trial whose cost grew with any delay, which has been cured since, and may have been the cause.

**A `regional` heal costs its conflicts.** Of about 17,000 edits that `west` had landed alone, up to 8,600 were displaced. Their authors made 11,700 attempts to decide, of which 4,100 came too late.
Decisions go before new work at the door, so `west` landed about a tenth of its rate for 47 s. Its node was busy with decisions' reads all that time.

## What stands in the way

Nothing was changed. A shorter `regional` heal needs a cheaper decision on an edit that lies a minute deep, or fewer that come too late.
Letting new work go first was not tried. It would shorten the backlog of edits, and lengthen that of conflicts.
