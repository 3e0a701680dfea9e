# A late undo does not double a line

Area: Undo

Found by a tester of undo. A merge by hand put a removed line back 200 lines higher. After that merge was undone, two undos could each bring the line back, to
its two places.

**Cause.** They contended only if the places were within 64 lines.

**Fix.** An undo that brings a line back spends the gap of each place that the trace knows it to have had. That replaces the 64 lines.

**Test.** `checks/bugs/tests/undo/late-undo-does-not-double-a-line.py`. `two_undos_do_not_restore_one_line_in_two_places` had been given a scene with one place,
when the ledger made its first undo empty. It now has two places as well, and the old scene's other half is a test of its own.

**Cost.** An undo spends fewer gaps than before.
