# Loads that do what users do

## The problem

A review of 0.6 found three ways in which `peak` and `fleet` were easier than real use, and two checks that had been loosened. So every figure up to `4a4bdc1e` is too kind.

| | What the load did | What users do | Since `214fc69a` |
|---|---|---|---|
| Hearing | Authors held one stream open, which no front end offers. | Python, MCP, HTTP and the command line ask for each update, from the token of the last. | Authors make that call. |
| Changes to several files | A project was imported in one change, so [its files shared a node](locality.md). A change met about one node of eight. | It meets 2.7 to 3.5 in the histories of Babel and Django. | A project is imported in five changes. A test holds the mean near three, and the report gives it. |
| Arbiters | All asked for a sample of eight conflicts. | Some list them all. | Every fourth lists them all, as all did in 0.5. |
| The search for a rate | Its p99 could be 100 ms over three round trips. | | For changes to one file, it must again be within 100 ms of one. |
| The probe of whole changes | It passed over a change if one file could not be read. | | It judges the other files. |

The old loads are no option of `ogv bench`. They are in `37ac4b1c`.

Splitting a project also spreads the busiest one over several nodes, which helps the node that had it. We kept that: the alternative, a tree whose projects each stay on one node while their changes meet three, does not exist.

## What it cost

These are the release builds of `37ac4b1c` and `214fc69a`, which have the same nodes. They took turns, three times each, on an otherwise idle machine of 32 cores. Each run had a new cluster of three nodes, a new seed, and round trips of 60, 100 and 150 ms.
Every operation landed, no answer was wrong, and the digests were equal. A region of one node does not feel the second change.

| Load | | The nodes' µs an operation | Of that, watchers' replays | A landing's p99, ms | Displaced edits that were heard of | Their median wait, ms |
|---|---|---|---|---|---|---|
| `peak` at 6,000 for 20 s, 100,000 files | Old | 828; 803; 792 | | 248; 248; 247 | 687; 646; 678 | 58; 59; 59 |
| | True | 1,632; 1,662; 1,613 | 706; 711; 678 | 255; 255; 254 | 404; 398; 428 | 148; 358; 218 |
| `peak` at 12,000 for 30 s, 300,000 files | Old | 1,096; 997; 960 | | 297; 264; 259 | 2,094; 2,022; 1,921 | 88; 75; 70 |
| | True | 1,413; 1,381; 1,397 | 425; 464; 409 | 266; 264; 261 | 444; 472; 485 | 2,195; 2,671; 2,474 |
| `fleet` at 7,000 for 30 s, 350,000 files | Old | 1,653; 1,712; 1,688 | | 252; 255; 252 | 757; 705; 657 | 69; 67; 64 |
| | True | 2,337; 2,298; 2,312 | 744; 797; 754 | 274; 253; 249 | 273; 266; 264 | 1,028; 2,015; 3,064 |

The host took 83, 38 and 3 s of processor time in the old runs at 12,000, and 25, 15 and 3 s in the true ones.

**Nearly all of the cost is the watch.** It doubled an operation's cost at 6,000. At 12,000 it looks cheaper only because the nodes put off 12,500 replays, and authors never heard of three displaced edits in four.

We had expected the rate to stop holding. It held, since a landing does not wait for a watch. So a rate that holds says nothing of the watchers, and their wait is now given beside it.
