# A write outlives a region, wherever the seats are

## The problem

With `global` placement on two regions, two of a group's three seats are in one. A cluster that has grown from one region has groups wholly there. Both acknowledged writes that one region alone had.
`destroyed-region-loses-nothing-in-a-grown-cluster` lost an acknowledged line that way.

## Options

Only the last was built. The others were reasoned.

| Option | Why not |
|---|---|
| Move seats | The majorities before and after a swap need not meet, so it takes joint majorities in the store. It does nothing for two regions. |
| Count a pack as *saved* only once another region has it | No read could show an unsafe pack. But while that holder is down, packs that most seats have stay undecided, and a seat that restarts cannot tell what was acknowledged. Copies would need packs that are not saved yet. |
| **Hold back the acknowledgement** | A read can show a write that is then lost unacknowledged, which spoils its token. |

## The choice

The node that answers a write takes the packs that its token rests on, and asks the holders abroad of each such group to answer once they have synced them. It remembers how far they are.
A cluster whose groups all span three regions makes no call. The wait is not measured; it is up to one more round trip between regions.

Every pack soon rests on every group's. So with one holder abroad, that one node's death would stop the whole cluster: the packs saved in its last second never become safe. Such a group therefore gets a second holder abroad,
which costs two regions a fourth copy of the data. A seat also stops sealing when none of them answers, so that an outage leaves few writes in doubt.

Nothing can both outlive either of two regions and write on without one. So `cluster outlive machine` lets an admin choose the other side of that, also during an outage.
New regions start empty, and after the layout names them. So `cluster add` suspends the wait, and the `rebalance` that finds every node ready begins it.
