# A region whose copy is down when it is cut off

## The problem

With `regional` placement, one node of a region keeps its copy of another region's group. While that node was down, each view went to the far seats by itself,
and took only its own part of each pack. A cut then left the views at different places. Packs and tokens rested on the most advanced, and no node in the region had what the
others lacked, so writers waited for the heal. A longer wait before going around the copy had only hidden this for a copy that was slow.

The simulator missed it, because it asked for progress only after a heal. Its regional clusters now begin with this fault, and their views must draw
level during the cut. Before the change, 32 of 48 such runs failed.

## Options

| Option | Verdict |
|---|---|
| Never go around the copy | Not built. One dead node would hide all other regions' work. |
| Two copies in each region | Not built. It adds some 570 bytes to most operations. |
| Each view takes whole packs, and asks its neighbours | Not built. Eight times the traffic between regions. |
| One node stands in, and keeps the newest packs in memory | Built. It costs nothing while the copy is well. |

A copy also forgot, at a restart, that its last packs were saved, and in a cut no seat could remind it. It now takes only saved packs, so it may serve all that it holds.

## What went wrong

- Views that shared one far call waited on its lock. Two of them handed the lock back and forth without ever calling, which hung the simulator. They now wait for the answer.
- In 2 of 195 runs a restarted copy's view stayed empty. As we read it, it had asked the stand-in while its own store was starting, and that call hung on the cut link. The stand-in now gives up after 1 s.
- We guessed that `global` placement needed a stand-in too, since views that each poll a far seat are up to a round trip apart. With one of twelve local nodes killed, the median stayed at 72 ms
  with or without it, and the region's p99 was 98 ms against 107, in one run each. Probably the wait for the acknowledgement hides the difference. That change was dropped.

## What remains

If the copy dies just as the cut begins, and stays down, one view may have its last packs and another not. Only a second copy would close that.
