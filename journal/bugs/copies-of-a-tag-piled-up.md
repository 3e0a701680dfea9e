# Copies of a tag piled up for good

Area: The feed and the layout

**Found by** the simulator, with seed 771001061. Long after the heal, one client's tag was still not confirmed, though it was saved. Its timeout was 611 ms. With 10 s it failed too, and later tries took 6, 2 and 3 s.

**Cause.** All tags go to one node, where they took turns, each for a look and a save. A copy kept its place when its client had given up. So a client that sent again sooner than a turn ends made the queue grow without end, for everyone's tags.

**Fix.** Only different tags of one name wait for each other, in `node/src/ingest/admit/tagging.rs`.

**Test.** `tags_wait_only_for_rivals_for_their_names` among the simulator's stories, and the seed in `crates/sim/tests`.

Six more seeds whose work did not end pass now, but were not traced to tags.

**Cost.** None.
