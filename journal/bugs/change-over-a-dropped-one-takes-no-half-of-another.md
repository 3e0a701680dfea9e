# A change over a dropped one takes no half of another

Area: Decisions

**Found by** a tester of clients. Of three held changes that were built on one another, the second was dropped. Keeping the third took half of the first.

**Cause.** A contender did not name the open edits under a settled one, so the decision was not refused.

**Fix.** That of [a kept side over a dropped edit](kept-side-is-whole-over-a-dropped-edit.md).

**Test.** `checks/bugs/tests/undo/change-over-a-dropped-one-takes-no-half-of-another.py`.

**Cost.** See that page.
