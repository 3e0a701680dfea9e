# A damaged view refused a write for good

Area: The feed and the layout

**Found by** the simulator, with seed 941031954. A sound write got `corrupt`, which no client retries, although other nodes could have taken it.

**Cause.** Once one look-up of a grant has met damage, the catalog gives that error to all. Authentication turned it into "ask another node", but the check of a write's author passed it on.
A driver also took it to mean that a change was no longer permitted.

My first guess was a read of a file that passed by `LiveView::watch`. A backtrace of each damaged read showed none.

**Fix.** `LiveView::ask_catalog` does for admission, drivers, the node's own signing and changes of layout what authentication did.

**Test.** `a_damaged_view_refuses_no_write_for_good`, in `crates/sim/tests`. That seed failed before the fix, and passed with it. A later change of a protocol can make it play another story. `a_write_is_not_refused_for_good_by_a_view_that_cannot_read_its_grant` sets the scene itself.

**Cost.** None.
