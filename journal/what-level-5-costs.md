# What level 5 costs

`78913fd` (0.3.0) and `14c42c59` took turns on one machine, by [this method](rate-on-one-machine.md). These are all the runs, in order. No answer was wrong, and no operation failed.

| | `peak` at 6,000: 0.3.0 | Now | `fleet` at 3,000: 0.3.0 | Now |
|---|---|---|---|---|
| Landed a second | 4,952; 4,902; 5,382 | 5,930; 5,985; 5,961 | 2,963; 2,968; 2,982 | 2,931; 2,987; 2,943 |
| Missed | 8,160; 8,989; 1,525 | 0 | 0 | 0 |
| p99, ms | 5,636; 5,767; 3,326 | 483; 442; 438 | 362; 358; 360 | 377; 385; 367 |
| Nodes' µs an operation | 3,224; 3,053; 2,618 | 2,194; 2,034; 1,631 | 3,514; 2,695; 3,107 | 2,616; 2,480; 2,322 |
| Nodes' memory, MiB | 5,030; 4,599; 4,554 | 4,084; 4,013; 3,866 | 3,456; 3,102; 3,345 | 3,144; 3,208; 3,180 |
| Disk an operation, bytes | 1,311; 1,383; 1,250 | 1,650; 1,755; 1,657 | 1,447; 1,311; 1,492 | 1,807; 1,859; 1,886 |
| The generator's cores | 5.5; 5.2; 4.7 | 5.7; 5.3; 4.4 | 3.8; 3.5; 3.8 | 3.5; 3.4; 3.2 |

0.3.0 was overloaded by that `peak`, which raises its cost. So the fair figure is that of `fleet`: a fifth less processor time, and a slightly worse p99.
The disk has grown by over a quarter. A change is now three operations, and [the log](log-order.md) writes its rows twice, but those shares were not measured apart.
