# A line that a kept delete removed too stays out

Area: Undo

**Found by** a tester of clients. Two edits deleted one line, and the held one was kept. Undoing the other brought the line back, and said nothing.

**Cause.** The decision had nothing to change, so it was signed as a drop, which is also how keeping the other side is signed.

**Fix.** Such a decision spends the gaps of the removal, so the kept edit counts as taken, and has its vote.

**Test.** `checks/bugs/tests/undo/line-that-a-kept-delete-removed-too-stays-out.py`.

**Cost.** That decision now contends with an edit at the same place. Older decisions stay drops.
