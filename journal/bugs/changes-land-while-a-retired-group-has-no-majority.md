# Changes land while a retired group has no majority

Area: The feed and the layout

**Found by** a tester of faults. With two seats of a retired group down, no change to several files landed anywhere.

**Cause.** A look for rivals asked a majority of every group what it had saved, also of one that would never save more.

**Fix.** A retired seat gives its *last word* once all that it has sealed is saved. A holder that has every seat's last word, and their packs, knows that the group is *closed*, and vouches for it alone.

A majority's last words would not do, as the third seat may still hold a pack, for which they would vote. A seat that starts on an old disk has an old layout, so reports also say that the group is retired.

**Test.** `checks/bugs/tests/feed/changes-land-while-a-retired-group-has-no-majority.py`.

**Cost.** A report has one more field.

**What is left.** A group is not closed while a seat has been down since before it was retired. It then needs its majority, like any other.
