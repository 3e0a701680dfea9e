# A seat is ready before it can vote on a layout

Area: The feed and the layout

**Found by** a run of all scripts on a busy machine. Two of them killed a seat as soon as all nodes were `ready`, and `cluster replace` was then refused with `no_majority`. **Still open.**

**Cause.** A seat that has started casts no vote until every other seat of its group has answered it, and it asks again every 250 ms. Its health does not wait for that.
If one dies in that moment, the others cannot vote until it is back. The error names `--force`, which is the way out.

**The scripts.** `directory-works-after-snapshots.py` and `leaf-with-an-old-layout-starts.py` are about other bugs, so they now wait before the kill. No status shows the condition, so that is a fixed 4 s.

**Why it stays.** Showing `recovering` until then is the plain remedy. It came up too late to be tried: health decides where clients go, and what upgrades and most tests wait for.

**Test.** [`ready-seats-can-replace-a-dead-one.py`](../../checks/bugs/tests/feed/ready-seats-can-replace-a-dead-one.py), which is expected to fail.
