# A keep removes lines between two sides that touch

Area: Branches and review

**Found by** a tester of the fixes to branches. A third author had added or moved lines to where two edits meet. A keep on a branch removed them, and counted them under `removed`. Main keeps them.

**Cause.** Since `f6268b47`, a keep also takes out a rival that only touches it. In the last merge of `OnClash::OursAgainst`, the two hunks are one change, and a later insertion inside it loses.

**Fix.** If the keep takes out more than it overlaps, that merge keeps both sides of a stretch in which later work has only added lines.

**Also reported**, with no script: where two authors rewrite adjacent lines, a keep on main removes a line that a third has put between them.

**Test.** `checks/bugs/tests/branches/keep-on-a-branch-spares-a-line-between-sides-that-touch.py`.

**Cost.** The added lines come before the kept ones.
