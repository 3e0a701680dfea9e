# Work that version 0.2 gave up stays out

Area: Backups

**Found by** a tester of the operator's tools. After an upgrade, accepting a new loss also brought back a delete that 0.2.0 had given up for good, over newer work.

**Cause.** The rescue took the packs of every loss in the layout.

**Fix.** It leaves out the losses that come before the layout's first [mark of a rescue](writes-wait-for-the-rescue.md), and the packs that rest on those.

**Test.** `only_losses_from_before_the_first_rescue_are_final`, in `core/tests/formats/layouts.rs`. The finder's script needs the binary of 0.2.0, so it was run by hand and is not in CI.

**Cost.** None.
