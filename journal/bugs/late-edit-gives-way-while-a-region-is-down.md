# A late edit gives way while a region is down

Area: Whole changes

**Found by** a tester of claims, who read the code. With `regional` placement, no late edit was held while any replica group was out of reach.

**Cause.** What the other side of a cut has landed is not late, so a node noted no cuts at such a time. It then could not judge the packs of its own side either.

**Fix.** It notes with each cut which groups were apart, and judges a pack by the cuts at which that pack's group was not.

**Test.** `a_late_edit_gives_way_while_another_region_is_down`, in the simulator's `stories/late.rs`.

**Cost.** In a `regional` cut an idle node asks its seats for news, as it does with `global` placement. Not measured.
