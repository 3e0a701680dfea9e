# A second reading of the tests that the work on speed changed

Area: Checks

The commits from 4a4bdc1e to 54bf0331 changed or deleted older tests. A model that wrote none of them read them, and asked of each whether it is as strict as before. It ran nothing.

| Where | What changed | As strict? | What would restore it |
|---|---|---|---|
| `copy-follows-a-restored-cluster-that-has-imported-its-work.py` | Only its mark went. It passes as the refusal no longer has the word "lacks". | The text is the same, but **any other failure passes too.** The copy still cannot follow. | Demand success, or the refusal that says "clone it anew". Name the script for that. |
| `reads-go-on-after-a-restart-with-two-full-disks.py` | It clears shared memory, as a power cut does. | **Looser,** with reason: with that memory a complete answer can be right. A plain restart is no longer tried. | Restart both ways, and want the warning only after the power cut |
| `replaced-machine-that-returns-vouches-for-no-old-disk.py` | A refused land passes too. | **Looser,** with reason: the refusal is the fix, and `resuming.rs` asserts it. A land that is only slow passes as well. | If the land fails, assert that the second machine is `starting` |
| Two tests in `replication.rs` | An emptied node keeps its memory. | **Looser,** with reason. The scene that they lose is a recorded cost. | |
| `several-crowded-files-keep-their-pace.py` | At most 6 patches for a held edit, in place of processor time. 8,000 conflicts in 16 MiB, not 28,000 in 64. | Yes, for its cause. Work that reduces nothing goes unseen. | |
| The two scripts of a directory's pace | They count patches and looks, in place of processor time. | **Looser,** with reason. Neither counts a walk through a clash, though `clashes.rs` tests that. The count of looks is new, so it never ran on the old code. | Plant the bug of the looks once |
| The balancer's tests of moves for load | Seven went with the feature. Nothing may move now. | With reason: [relief is gone](../moving-shards-unasked.md#relief-is-gone). | |
| `a_slow_disk_is_no_queue...`, `a_line_sends_clients_away...` | Late at 500 ms, not 450. The harmless line is 10 ms, not 20. | **Slightly looser,** with reason. The first now demands the same as on a disk that was always slow. | Assert what a line of 20 ms does |
| `version-that-the-copy-never-had-lands.py` | A revert by hand must now be refused until it is named. | The verdict is reversed, with reason: that revert has the bytes of an old backup. | |
| `overtaken.rs` | No reader of the present, and only the last eight older cuts | **Looser.** The first has a reason: a file now has one lock. The second has none. | Sometimes choose among all older cuts |
| The simulator's watches | They count replays, not `catch_up` calls. One test shows that the count can rise. | Yes, except that none checks that *only* the lacking shards are replayed. | Rebuild the views of one shard, and assert that |
| `functions.rs`, the door's late landings, `spells.rs`, `busy.rs`, `indexes.rs`, the scripts of versions from before the clone, of volumes and of key files | Lower caps, more cases, or thresholds put back | Yes, or stricter | |
| The tests of `rest.rs`, `crowding.rs` and `images.rs` | They have successors in `budget.rs`, `lines.rs` and `memory.rs`. | Yes | |
| The repeated approval's script, `checks/promises`, `benches/hosts.py`, the fuzzers and the rest | A firmer scene, whole lines of output, new options with the old defaults, marks and comments | Yes | |

## Benchmarks

Ten scripts have the mark `Benchmark`, and all are new. No older script has left CI.

`python-watchers-keep-up-on-a-hot-file.py` is marked as failing for the watches' share of the time. Its one verdict also covers the rate and late notices, so **the mark excuses those too.** They should end it as a scene that was not set, or be a script of their own. As it is outside CI, nothing there shows this open bug.

Three of the ten ask less than the aims: 600 edits a second for 1,000, a cost that may double for one that grows by a quarter, and half of a region's rate in an overload for three quarters. Their passing does not show that an aim is met.

The loads of `ogv bench` were not softened. Arrivals, sizes, skew and choices are the same, and hearing, the arbiters and two checks are harder. A project now spreads over several nodes, which also helps the busiest, as [the journal says](../true-loads.md). A tree that an older build imported keeps its old placement.

## What may fail on a slow host

| Script in CI | Why | Remedy |
|---|---|---|
| `one-fleets-searches-keep-no-other-sponsor-out.py`, no longer marked | It allows 12 searches during a call, on two cores that other scripts share. A starved caller sees more. | `Runs alone` |
| `short-stall-leaves-no-node-without-shards.py`, no longer marked | It finds the busiest of its nodes by 5 s of processor time. It also passes if no shard moves in 45 s. | Find that node by reads, and make no move a scene that was not set |
| `starting-node-takes-a-mark.py` | It must write the owner within the 2 s that the command waits for the lock. | If it was later, the scene was not set |

The new tests in Rust that judge by time use a paused or simulated clock.

## What was mended

The restored copy's script demands that very refusal. The script of full disks restarts both ways. A refused land on a replaced machine must find it `starting`.
The mark of the Python watchers excuses only their share, and the fleet's searches run alone. The other remedies were not made.

Two changes came after this reading, and nobody else has read them. The tests of stored repositories [start their nodes in turn](two-copies-of-a-node-start-at-once.md).
And the lie of a keep that is refused for nothing now picks a file that has not moved on. In one run a node's late hold had followed the first, so the lie was true, and the judge rightly passed it.
