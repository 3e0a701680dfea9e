# A replacement is saved before held work is withdrawn

Area: Working copies

Found by a tester who checked records of clients under faults. A land on top of a held change was killed. The acknowledged lines were in no file of
the tree and in no conflict.

**Cause.** The withdrawal was sent first, so that no conflict would name both attempts.

**Fix.** The replacement goes first. If neither needs a claim, the withdrawal travels in the same call and follows it. Otherwise it is made
afterwards, from the edits that are still held, while the land is still on disk, so the next command finishes it.

A kept land that was never saved is [given up](a-kept-land-after-a-decision.md) if somebody has decided the held change meanwhile.

**On the way.** At first the withdrawal always followed in a call of its own, and `no_cut_holds_both_attempts_at_an_edit` failed. Sending both
together mended that. The test had pinned the bug too, by expecting a cut with neither attempt. It now expects the first attempt and then the second, with no cut between.

**Cost.** A few more reads in a land that replaces held work; not measured. With a claim, a conflict names both attempts until the withdrawal is
saved. A decision in that moment [could double lines](decision-during-a-second-land-doubles-no-line.md).

**Test.** [`killed-land-keeps-the-held-change.py`](../../checks/bugs/tests/copies/killed-land-keeps-the-held-change.py),
[`kept-land-gives-way-to-a-decision.sh`](../../checks/bugs/tests/copies/kept-land-gives-way-to-a-decision.sh),
[`landing.rs`](../../crates/cli/tests/cli/workdir/landing.rs).
