# The rate on one machine, after the lean path

0.3.0 (`78913fd`) and `6bff29e8` took turns on an otherwise idle machine of 32 cores, with three nodes, round trips of 60, 100 and 150 ms and new seeds. Each run took 12 s, and none had a wrong answer.
Each version ran its own generator. The new one keeps a client on one thread, which is [most of the client's gain](a-cheaper-client.md) since the last figures.

| Load; files | Version | Landed a second | p99, ms | Nodes' µs | Client's µs | GiB | Disk, bytes |
|---|---|---|---|---|---|---|---|
| `peak` at 6,000; 100,000 | 0.3.0 | 5,523; 5,685; 5,511 | 2,261; 1,753; 2,327 | 2,594; 2,429; 2,401 | 812; 769; 811 | 4.7 | 1,332; 1,322; 1,234 |
| | Now | 5,972; 5,982; 5,959 | 252; 252; 254 | 925; 853; 950 | 408; 370; 414 | 2.2 | 1,474; 1,545; 1,516 |
| `fleet` at 3,000; 50,000 | 0.3.0 | 2,959; 2,961; 2,971 | 360; 362; 362 | 2,820; 3,064; 3,425 | 1,215; 1,225; 1,228 | 3.3 | 1,432; 1,533; 1,563 |
| | Now | 2,975; 3,001; 2,971 | 241; 239; 243 | 1,697; 1,541; 1,908 | 747; 692; 773 | 1.9 | 1,735; 1,763; 1,861 |
| `peak` at 12,000; 200,000 | Now | 11,862; 11,928; 11,888 | 276; 264; 268 | 1,049; 913; 952 | 449; 421; 436 | 4.0 | 1,511; 1,582; 1,489 |
| | Without huge pages | 11,908; 11,844; 11,883 | 272; 276; 274 | 1,095; 1,162; 1,069 | 482; 511; 480 | 3.9 | 1,521; 1,524; 1,498 |
| `fleet` at 6,000, on that cluster afterwards | Now | 5,951; 5,943; 5,914 | 253; 248; 249 | 1,668; 1,523; 1,583 | 726; 705; 721 | 5.8 | 1,787; 1,737; 1,667 |

Huge pages save 13% of the nodes' time at the median, and cost the p99 nothing, so they stay. An operation still takes 15% more disk than with 0.3.0.

## Higher rates, on more files

One run each of `769c3fe0`. None held, and none had a wrong answer.

| Offered | Files; seconds | Landed a second | Nodes' µs | Client's µs | Busy cores | Held edits | Cores kept waiting by the host |
|---|---|---|---|---|---|---|---|
| `peak` at 16,000 | 800,000; 60 | 10,192 | 1,810 | 644 | 26 | 6% | 0.2% |
| `peak` at 20,000 | 400,000; 20 | 10,036 | 1,607 | 679 | 25 | 10% | 3% |
| `fleet` at 10,000 | 500,000; 60 | 5,437 | 3,043 | 1,257 | 24 | 9% | 5% |

Each landed less than the rate that held above, at nearly twice the cost. We do not know how much of that is the overload, and how much the larger tree and the longer run. So 12,000 is not shown to hold for a minute, or on 600,000 files.

## Single runs on the way

| Build | Load | What happened |
|---|---|---|
| `7836a9cb`, before | `peak` at 12,000 on 400,000 files | 8,148 landed with one generator, and 9,811 with nine. With one, the busiest node's shared connection took a whole core. |
| Nearly the present one | `peak` at 20,000, then 6,000; `fleet` at 10,000 | 5,756, 5,805 and 2,782 landed, and none held. The host kept that machine's cores waiting for 40 to 50% as long as they ran, against under 1% above. So a crowded host more than halves the rate. |

## For a minute, after the work on slow nodes and conflicts

One run each, of 60 s, with 50 files for each operation a second. No answer was wrong.

| Build | Offered | Landed a second | p99 | Nodes' µs | Client's µs | Busy cores | GiB | Held edits |
|---|---|---|---|---|---|---|---|---|
| `ad6e96ba` | `peak` at 20,000 | 11,380 | 31 s | 1,523 | 679 | 26 | 17.9 | 7.6% |
| | `peak` at 16,000. The host kept the cores waiting 9% of the time. | 9,722 | 32 s | 1,555 | 719 | 23 | 15.6 | 7.8% |
| `2ec73f23` | `peak` at 12,000 | 11,990 | 266 ms | 984 | 432 | 17 | 11.4 | 3.4% |
| | `fleet` at 6,000 | 5,982 | 257 ms | 1,967 | 855 | 17 | 9.3 | 6.3% |

So it is the overload that raises the cost, and [not the size of the tree](a-large-tree-and-a-long-history.md). At 12,000 the machine is half idle, yet a third more tips it over.
Twice as many edits are then held. The client's cost rises as much as the nodes', so we suspect that busy virtual cores also slow each other. We did not profile it. A run of `fleet` at 8,000 ran out of time, with no result.

`fleet` at 3,000 for 20 s, on `ad6e96ba`, kept 5.9 of the nodes' cores busy. With the hot file at its full rate it was 7.9, and with the lock file 6.1. Each had a p99 under 250 ms.

## The release against 0.3.0

`78913fd` and `3de8bdc9` took turns, as at the top of this page. The host kept the cores waiting for 0.4, 12 and 13% of their time in the old build's turns, and for 8, 22 and 1% in the new one's.

| Load | Version | Landed a second | p99, ms | Nodes' µs | Client's µs | GiB | Disk, bytes |
|---|---|---|---|---|---|---|---|
| `peak` at 6,000 | 0.3.0 | 5,594; 4,578; 5,029 | 1,638; 8,913; 5,374 | 2,335; 3,652; 2,764 | 755; 1,040; 980 | 4.8 | 1,235; 1,300; 1,268 |
| | Now | 5,937; 5,987; 5,914 | 247; 249; 252 | 849; 927; 1,014 | 377; 408; 438 | 2.1 | 1,373; 1,473; 1,499 |
| `fleet` at 3,000 | 0.3.0 | 2,975; 2,994; 2,923 | 358; 358; 999 | 2,871; 2,974; 3,839 | 1,170; 1,244; 1,348 | 3.2 | 1,538; 1,459; 1,344 |
| | Now | 2,977; 3,019; 2,964 | 236; 239; 240 | 1,459; 1,683; 1,761 | 648; 754; 758 | 1.9 | 1,728; 1,511; 1,730 |

The last run of 0.3.0 had two wrong answers: a list of one's own conflicts had someone else's. The new build had none.
Its figures are those of `6bff29e8`, within the noise. So the work on slow nodes, many nodes and conflicts **gained nothing for three nodes below their capacity**. The ratios are better only because 0.3.0 ran worse.

One more load followed each of the new build's turns:

| Load | Landed a second | p99 | Nodes' µs | Held edits |
|---|---|---|---|---|
| `peak` at 14,000 for 60 s, 700,000 files | 10,913 | 22 s | 1,403 | 7.1% |
| `fleet` at 8,000 for 60 s, 400,000 files | 4,220 | 36 s | 3,116 | 9.5% |
| `peak` at 6,000 for 12 s, 100,000 files, on 24 nodes | 5,941 | 291 ms | 3,014 | 4.1% |
