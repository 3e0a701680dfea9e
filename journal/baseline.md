# The baseline

The first whole version is commit `62a4f63`. Here it is beside `9f58a32`.

Each ran its own `ogv bench` against a new local three-node cluster with 50,000 files, on 32 idle AMD EPYC cores that the generator
shared. They took turns, three times each, on seeds 84 to 86, which nothing was tuned to. Cells are the median, with the range in brackets.

```
benches/local-cluster.py --ogv BINARY --seed 84 loads "--rate 5000 --seconds 8" "--rate 20000 --seconds 8" \
    "--shape simple --clients 512 --seconds 5"
```

| Load | Commit | Landed a second | p99, ms | Server cores | Server CPU an operation, µs | Memory of all three, GiB | Disk an operation, bytes |
|---|---|---|---|---|---|---|---|
| 5,000 offered | `62a4f63` | 5,009 | 19 (17 to 66) | 6.0 | 1,205 (1,178 to 1,225) | 3.8 | 1,717 |
| | `9f58a32` | 5,008 | 22 (19 to 53) | 6.4 | 1,276 (1,221 to 1,289) | 3.0 | 1,379 |
| 20,000 offered, which is too much | `62a4f63` | 16,528 (15,644 to 17,299) | 3,080 (2,408 to 3,686) | 13.5 | 755 (694 to 839) | 7.0 | 1,636 |
| | `9f58a32` | 14,951 (11,242 to 15,102) | 4,227 (3,883 to 6,259) | 12.6 | 735 (731 to 777) | 6.6 | 1,277 |
| 512 writers, no pause | `62a4f63` | 20,194 (19,672 to 21,478) | 49 (48 to 53) | 8.3 | 404 (387 to 423) | 7.7 | 1,378 |
| | `9f58a32` | 21,939 (21,925 to 22,678) | 44 (42 to 45) | 10.0 | 439 (426 to 465) | 6.9 | 1,100 |

The newer takes a fifth less disk and 6 to 20% less memory, and 512 writers land 9% more. An operation costs no less processor time, and
**overloaded it lands 10% less**. The host kept the machine's cores waiting for 19 to 27 s in each of the newer's turns, which also held heavier
measurements, and for under 1 s in the baseline's. That may be part of the difference. The generator has changed too. One operation failed in one
overloaded run of the baseline, and no answer was wrong.

## One connection was held to one core

To save waking a thread, `a10d5ae` began each request on its connection's own task. A local generator has one connection to
each node, so that task did all the node's quick reads as well as its TLS. It showed as a ceiling with most cores idle: `79f2cfe` landed the
14,000 a second that were offered, and `cf75c87` 9,300 to 10,000, on 8 cores of 32. We tried handing the waiting requests to other tasks in
batches, with the last batch kept in place. One run each, with 20,000 files:

| Batch | Of 14,000 offered | Its p99, ms | 512 writers | CPU an operation at 5,000 a second, µs |
|---|---|---|---|---|
| All in place | 8,120 | 2,900 | 16,364 | 1,032 |
| 16 | 14,012 | 77 | 22,265 | 1,151 |
| 8 | 13,924 | 85 | 23,712 | 1,217 |
| 4 | 13,858 | 44 | 23,382 | 1,142 |
| 1 | 13,780 | 48 | 21,763 | 1,189 |

One run cannot tell the sizes apart. We took eight, so that the short queues of a node with many connections still cost no task. That
was not measured on separate machines. Batches cost 3% more processor time with four threads a node, and 10 to 18% more with 32.

## What is still open

- With 20,000 files and 14,000 a second offered for a minute (`local-cluster.py history`), `79f2cfe` landed 13,998, 13,934 and 13,068, and `9f58a32`
  11,427, 11,884 and 12,918, half an hour later on another machine. The newer's nodes wrote a quarter as much and had a fifth less memory. Why it lands less was not profiled.
- A cluster that has been overloaded stays slow. In the two runs where `79f2cfe` kept up, its p99 at 5,000 a second afterwards was 15 to 18 ms at 960,000
  operations, as at 8,000. In the third it was about 4 s. So the overload matters more than the size. `9f58a32` was overloaded in all three.
- Restarting all three nodes took `79f2cfe` 0.5 to 0.7 s, and 5.9 s after the overload. It takes `9f58a32` 1.8 s or more, and once 19 s.
- The small writers' p99 is still about a second beside a move of 60,000 files.
