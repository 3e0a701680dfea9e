# Keeping a later land keeps its order

Area: Working copies

This was one of the known issues. Bob deleted three lines, and Ada's line among them was held, and kept with `--all`. With no sync, she rewrote a line
two above her own. Keeping that land put the new line below her first.

**Cause.** The second edit spent no gap of the first, so its side did not show the kept line. The lines that had been between the two were gone,
and the decision had nothing to order them by.

**Fix.** Only the copy knows the order. If all lines between a change and a kept edit of the copy are gone from the tree, the change is held in any case.
It now also spends the gap beside that edit, with an empty hunk. So it is built on it, and its side shows both.

**On the way.** Refusing such a land was weighed. It would have left the work on one disk. The test then showed two more faults where the rival only
removes lines. Without the gap, keeping the second land took the kept line out. With it, the decision took that line for a sign that the rival had been
overruled, and left out lines that the side showed. A removal now counts as overruled only if one of its lines is back.

**Cost.** One more hunk in such a land, and no call. A land that an earlier version signed is decided as before.

**Test.** [`keeping-a-later-land-keeps-its-order.sh`](../../checks/bugs/tests/decisions/keeping-a-later-land-keeps-its-order.sh),
[`landing.rs`](../../crates/cli/tests/cli/workdir/landing.rs).
