# A second implementation, from the manual alone

**Problem.** The plain and the incremental reduction have one author and share their types. If both misread the rule in the same
way, or the manual says something else than both do, no Rust test notices.

**Method.** `checks/second` was written in Python by a model that had read `docs/formats.md` and `docs/reduction.md` and none of
the Rust source, and was committed before it was first run. The rule has not been changed in it since.

**What the manual lacked.** Nothing that changed a byte: every comparison agreed the first time. One thing was left to inference,
and is now said: a `Publish` that lists an operation which is not staged, or one that is published already, changes nothing.

| Compared on | Bundles | Result |
|---|---|---|
| The cases and the fleets of `crates/edit` | 221 | Equal |
| 400 random histories, liars included, and the stories of `crates/reduce` | 425 | Equal |
| `ogv bench` with 300 hot agents: 18,949 operations, 5,028 hot edits, 4,515 decisions, 280 of them rival | 1 | Equal; 12 s in Python, 1.1 s for `ogv replay`, on a loaded machine |

That run had drained, so its conflicts digest was the empty one. Open conflicts are compared by the first two rows.

**The one failure** was the exporter's. A test of cost names a made-up parent, and the Python reader refused a bundle that lacks
it, as the manual says that it should. Such histories are no longer exported.

**Why the tests export, and not a generator of its own.** Histories of its own would have needed an encoder, and would reach only
what I thought of. The Rust tests write bundles when `OGV_BUNDLES` is set, so each new case is compared without anyone asking.
Their operations have made-up authors, which `ogv replay` refuses, so the Python reader checks no signatures or grants.

**That it can fail** is shown in [planted bugs](planted-bugs.md), by one mistake made in both Rust reductions.
