# Dealing shards and seats

## The problem

Every region cut the 256 shards into the same runs. So when a node died, all its region's reads of its shards fell on one node of the next
region, which at 50:30:20 more than doubled that node's load. And regions of unequal size gave every node the same share, seat or no seat.

## The deal

Region *r* orders the shards by `shard × 49^r mod 256`, and cuts that order into runs. We tried every odd stride below 128 against regions of 2 to 16
nodes. The worst squared error over three regions was 105 for 49, and 150 for the next best. With 8 nodes a region, any two nodes of different regions
share exactly 4 shards. A fifth region is poorly spread against the first (652).

A greedy deal against the other regions' sets was weighed and not built: a change to one region's size would then rebuild the views of the others.

## What relied on regions being alike

| Part | Before | Now |
|---|---|---|
| `Contents`, look-ups | One call for each distinct route, which would have become up to 256 | One call for each next node; a failure splits only that node's items (`scatter.rs`) |
| Lists of changes and conflicts | A failed view was replaced by its twin | Any views that cover the missing shards, with repeats dropped |
| Digests | The same | They add up only over one region's whole split. With a node down in every region they now fail retryably. |
| Audits | Each node compared with its twins | Each would have made all views hash. One node compares all, and the others skip their turn. |
| The frontier hash in an audit | Compared between twins | It has no sum for each shard, so whole regions are compared, and an outvoted one rebuilds all its views |

## Unequal regions

With `global` placement there are as many groups as the smallest region has nodes. Two seats in one region would not survive its loss, and two groups
on one node would add feeds, which cost more than the writes that they would spread. Neither was built. Instead, nodes without a seat get more shards.
On real machines a read cost 95 µs, an applied edit 130 µs and an acknowledged write 230 µs, so a region's writes are 26 to 35% of its work on views. We take 30%.

With `regional` placement and 8 nodes a region, two have no seat. A fourth seat in each group would use them, but add a copy of every pack and a vote to every
write. They keep the copies of the other regions' groups instead, and serve those feeds, which seats had been doing. These choices were not timed.

## Hot files

On real machines the hot file cost its node as much as 28 shards. The admin names such files at a rebalance. Finding them by load would move shards by itself,
and each move builds views anew.

## Removing nodes

A removed node keeps its index, since streams and seats name nodes by it, and loses its address. Nodes that keep packs are refused: a group's holders are numbered
for good, and `cluster replace` already moves one without dropping a copy first.
