# A decision just after a heal splits a later change

Area: Whole changes

**Found by** a tester of network cuts, with the history check: seed 12, `regional` placement and a long cut. **Still open.** In a cut, Ada lands a change that creates a
file, and another that edits it. The heal holds the first, and an agent keeps that at once. The second change's edit of the new file is then in the tree, and its other
edit is held. It showed in 24 of 24 scenes, and in none if the decision waited 12 s.

**Cause.** From reading, and from one record. The second change is voided in a later sweep than the first. Between the two, the decision makes the file anew with the
second one's edit. `crates/node/src/duties/splits.rs` voids that change all the same.

**No fix was tried.** The last fixes of this release did not bring it, as a build from before them does the same. It was not tried on 0.2.0.

**Test.** `decision-just-after-a-heal-splits-no-later-change.py`, which is marked as a known issue.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
