# What cheaper conflicts gain

**Problem.** We took conflicts for the largest part of the nodes' profile in `peak`. They now have [fewer calls](calls-of-a-conflict.md), [kept outlines](serving-a-crowded-file.md) and one watch for each client. These runs say what that comes to.

## Against 0.3.0

`78913fd` and `4404f32d` took turns, by [this method](rate-on-one-machine.md). These are all the runs, in order. No answer was wrong, and no operation failed.
The host was busy: in five of the six rounds, the machine's cores waited 90 to 210 s in all for it.

| | Landed a second | Missed | p99, ms | Nodes' µs | The client's µs | MiB | Disk, bytes |
|---|---|---|---|---|---|---|---|
| `peak` at 6,000: 0.3.0 | 5,765; 3,971; 4,393 | 0; 17,110; 12,014 | 962; 9,437; 9,109 | 2,579; 3,283; 3,718 | 780; 1,152; 1,026 | 4,430; 5,039; 5,551 | 1,406; 1,280; 1,471 |
| Now | 5,974; 5,891; 5,922 | 0 | 382; 389; 389 | 1,274; 1,408; 1,397 | 492; 551; 538 | 3,732; 3,715; 3,775 | 1,766; 1,507; 1,544 |
| `fleet` at 3,000: 0.3.0 | 2,975; 2,963; 2,983 | 0 | 362; 364; 428 | 3,035; 2,941; 3,473 | 1,239; 1,241; 1,335 | 3,221; 3,308; 3,511 | 1,396; 1,567; 1,406 |
| Now | 2,977; 2,961; 2,943 | 0 | 407; 372; 382 | 2,584; 2,262; 2,285 | 1,001; 949; 937 | 3,230; 2,922; 2,947 | 1,947; 1,830; 1,736 |
| `peak` at 8,000, now | 7,928; 7,004; 7,915 | 0; 1,297; 0 | 419; 2,768; 442 | 1,574; 1,724; 1,584 | 622; 738; 620 | 4,742; 5,499; 4,863 | 1,618; 1,449; 1,606 |
| `fleet` with the full hot file, now | 2,972; 2,907; 2,977 | 0 | 356; 1,499; 360 | 2,459; 3,672; 2,638 | 1,524; 2,015; 1,693 | 3,260; 4,292; 3,371 | 1,390; 1,533; 1,284 |
| `fleet` with the full lock file, now | 2,404; 2,964; 2,962 | 3,891; 0; 0 | 5,603; 514; 464 | 3,383; 3,137; 3,452 | 2,447; 2,091; 2,160 | 4,004; 3,885; 4,114 | 1,670; 1,853; 2,162 |

0.3.0 was overloaded by that `peak`, which raises its cost. Most of the gain is older than this work: `40527d0f` took 1,479 to 1,733 µs in the runs below, which were not in turns with these.
Pairs of builds on a busy machine showed fewer calls and a cheaper client, and no change in the nodes' time. **Our guess that fewer calls would make the nodes much cheaper was wrong.**

## Where it stops

`9aa70365` and `9e73f9cb` were offered 12,000 a second of `peak`, on 150,000 files for 10 s. They landed 6,191, 8,640 and 8,562, and 5,471, 8,501 and 8,258. The first pair met a busy host.
Only about 22 of the 32 cores were busy, and some 40,000 reads were put off. So a serial stage or the admission window stops it before the processors do. All clients of a region share one connection, which is the first suspect.

`9e73f9cb` was also offered three times its capacity for 20 s, on two cores. Of `peak` it landed 114, 109 and 123% of that capacity, and recovered each time.
Of `fleet` it landed 140, 115 and 97%, and recovered twice: in the other run, one later 5 s had a third of the pace. Capacity is found in steps of 30%, so it is understated.

## The build, threads and pages

These were tried on `40527d0f`, with `peak` at 6,000 on 150,000 files for 10 s. Settings apply to the client too. None is in the product yet.

| | Nodes' µs, thin link-time optimisation | The same, fat and in one unit | MiB, thin |
|---|---|---|---|
| As released | 1,488; 1,733; 1,479 | 1,334; 1,484; 1,585 | 3,978; 4,009; 3,903 |
| Six workers a process | 1,646; 1,627; 1,582 | 1,585; 1,519; 1,329 | 3,537; 3,489; 3,487 |
| Six workers, and huge pages that are purged whole | 1,415; 1,416; 1,315 | 1,301; 1,348; 1,388 | 4,245; 4,386; 4,439 |

- Fat optimisation saves about 5%, and its build takes 919 s against 175. It is rejected.
- Fewer workers save an eighth of the memory, and no time.
- Huge pages then save 13%, for a quarter more memory. On a small load they doubled the memory, so they suit only a node that has plenty.
