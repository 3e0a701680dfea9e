# A kept side is whole over a dropped edit

Area: Decisions

**Found by** the account of lines. Three held edits were built on one another, and the second was dropped. The side of the third showed the first's lines, and keeping it left them held.

**Cause.** A side shows every open edit under it. A contender named only the makers of its own gaps, so a decision stopped at the dropped edit.

**Fix.** A contender also names the open edits that it rests on through settled ones, so a decision takes those too. But where a settled hunk between them removes lines, the lower edit
stays held, and the side no longer shows its other hunks. A held change is always named, so that it is not split. All this serves older clients too.

**Tests.** `checks/bugs/tests/undo/kept-side-is-whole-over-a-dropped-edit.py`, and one in `crates/client/tests/lines/undo.rs`.

**On the way.** The first fix named every open edit under a settled one, and the account of lines soon lost two lines to it. `--all` settled an edit that was under another hunk of the dropped one,
and keeping a side settled one whose line only the dropped edit had removed.

**Cost.** A read walks up to 1,024 settled hunks under such a contender. The time was not measured.
