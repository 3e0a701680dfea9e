# Shards by directory

## The problem

A file's shard comes from its id, so a change of several files involves several nodes, and a client that knows only a path must guess
the node. If files of one directory shared a shard, both would be cheaper.

## The trial

`benches/shards-by-directory.py` gives files to 12 nodes in three ways. It counts the nodes that one change touches, and the load on the
busiest node as a multiple of the mean: the median and the worst of 20 hash functions. It is a model, and no cluster was run.

| Changes | By file | By directory | By the first two names of the path |
|---|---|---|---|
| A model of the benchmark: 1.5 million files, and one more read with each change | 2.14 nodes; 1.04, 1.08 | 2.07; 1.11, 1.19 | 1.00; 1.56, 1.82 |
| rust-analyzer, 20,000 commits | 2.68; 1.25, 1.44 | 2.08; 1.72, 2.80 | 1.69; 2.51, 3.31 |
| Cargo, 15,600 commits | 2.35; 1.26, 1.49 | 1.79; 2.59, 4.03 | 1.36; 4.07, 8.44 |

## The choice

Shards stay by file. A directory saves under a quarter of the calls, and gives the busiest node up to twice the load. Whole projects save more, but a
cluster is sized for its busiest node, and that then needs 1.5 to 3 times the cores. The two real trees are small, which overstates the imbalance.

It would also cost a change of format. An edit names only its file's id, and stores cut packs for views without knowing any path. So each edit would have
to carry its file's home, signed. A home could then never be split, and a file that moved would keep its old one.
