# A kept side is whole over a dropped edit

Area: Decisions

**Found by** the account of lines. Three held edits were built on one another, and the second was dropped. The side of the third showed the first's lines, and keeping it left them held.

**Cause.** A side shows every open edit under it. A contender named only the makers of its own gaps, so a decision stopped at the dropped edit.

**Fix.** A contender also names the open edits that it rests on through settled ones. That serves older clients too.

**Tests.** `checks/bugs/tests/undo/kept-side-is-whole-over-a-dropped-edit.py`, and one in `crates/client/tests/lines/undo.rs`.

**Cost.** A read walks up to 1,024 settled edits under such a contender. The time was not measured.
