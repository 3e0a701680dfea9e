# A merge by old and new drops no edit that is held elsewhere

Area: Decisions

**Found by** a tester of clients. On a branch, two authors' edits were held at the two ends of a file. The second merged her line, and the first one's edit was dropped while hers stayed held.

**Cause.** A branch has one conflict for each file, and `decide_stuck` settled its first stuck edit wherever the text stood.

**Fix.** It settles the edit that contests the replaced lines. If several are held and none does, it is refused. A tester of that fix found that lines which `new` only repeats must not count.

**Test.** `checks/bugs/tests/branches/merge-by-old-and-new-drops-no-edit-that-is-held-elsewhere.py`.
