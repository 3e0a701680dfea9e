# The baseline

The first whole version is commit `62a4f63`. Here it is beside `c1472b9`, an hour of work later.

Each ran its own `ogv bench` against a new local three-node cluster with 50,000 files, on 32 idle AMD EPYC cores that the generator
shared. They took turns, three times each, on seeds 71 to 73, which nothing was tuned to. Cells are the median, with the range in brackets.

```
benches/local-cluster.py --ogv BINARY --seed 71 loads "--rate 5000 --seconds 8" "--rate 20000 --seconds 8" \
    "--shape simple --clients 512 --seconds 5"
```

| Load | Commit | Landed a second | p99, ms | Server cores | Server CPU an operation, µs | Memory of all three, GiB | Disk an operation, bytes |
|---|---|---|---|---|---|---|---|
| 5,000 offered | `62a4f63` | 4,998 | 17.7 (16.8 to 65) | 6.1 | 1,217 (1,199 to 1,259) | 3.8 | 1,731 |
| | `c1472b9` | 4,996 | 17.4 (16.4 to 19.8) | 6.0 | 1,196 (1,195 to 1,235) | 3.8 | 1,740 |
| 20,000 offered, which is too much | `62a4f63` | 15,217 (15,121 to 15,634) | 3,916 (3,654 to 3,932) | 13.9 | 824 (792 to 845) | 7.3 | 1,616 |
| | `c1472b9` | 16,548 (16,310 to 17,136) | 2,998 (2,474 to 3,097) | 13.5 | 751 (696 to 767) | 7.1 | 1,626 |
| 512 writers, no pause | `62a4f63` | 18,453 (15,879 to 19,445) | 61 (54 to 61) | 8.2 | 441 (439 to 503) | 7.9 | 1,382 |
| | `c1472b9` | 19,595 (19,448 to 21,589) | 48 (44 to 54) | 8.4 | 423 (388 to 440) | 7.7 | 1,289 |

On one machine little has changed. Below capacity the two cannot be told apart. Overloaded, the newer lands 9% more, and some of that may be
the generator's: it now reads a hot edit back without its conflicts, decides at most three held edits from one read, and lists the hot
files apart from the tree. It also checks more.

## What is still open

- Both versions top out with a third of the cores idle, and 512 writers land nearly as much on 12 cores as on 32. Each node starts a thread
  for every core, which may be why an operation costs 1,200 µs at a low rate. That was not profiled.
- With 20,000 files, 14,000 a second held for 6 s and not for 58 s, in three runs of three, and the cluster was still slow at 5,000 a second
  just afterwards. Each view's cache had grown to about 1 GiB. Our guess is that busy files were put out of it and reduced again; that was not profiled either.
- `ogv log -n 10` took 77 ms behind a large import, against 15 ms in a small tree, as each stream's first page could read 32 parts of 1 MB. Since
  `f04d6be` a page that has found something ends sooner. The gain has not been timed.
