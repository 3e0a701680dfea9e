# A copy that starts in a partition draws level with its stand-ins

Area: The feed and the layout

**Found by** the simulator, with seed 73520289. A region's only seat lost power, and started just as the region was cut off. Its view stayed behind those of its leaves.

**Cause.** The leaves had stood in for its copy, and had a pack only in their caches. A source then told them to fetch some later ones. That began a new run of parcels, and dropped the old.

**Fix.** Parcels from before a gap stay until the cache needs their room, and a fetch finds them.

The seed no longer failed, and a first guess, that the leaves offered nothing of a stream which they had only fetched, was wrong. With that shape forced, and each run ended after that fault, 5 of 4,500 seeds failed.

**Test.** `a_copy_that_starts_in_a_cut_gets_what_its_stand_ins_had_before_a_gap` in `crates/sim/src/stories/feeds.rs`.

**Cost.** None: the cache went on counting those parcels anyway.
