# A sync takes a new file along with its directory

Area: Working copies

**Found by** a tester of the clients. Ada moved `lib` to `pkg`, and Bob added `lib/new`. After a sync it landed alone in `lib`, even if its first land had been held for that very reason. 0.2.0 does the same.

**Cause.** A sync moved only tracked files, and after it a land took the author to have seen the move.

**Fix.** A sync that moves files between directories first asks, as a land would, which new files have missed a move. Once their neighbours have moved, it renames them without replacing anything, and names each.
Only a file that a land would take moves, and not to a path that a rule hides. One that stays is named. So is a file that arrives in a directory which the user has moved and not landed.
A first attempt moved the file, scanned, and moved it back if it was hidden. In a quarter of the runs the next land then withheld it, as a file that had been renamed out of hiding.

**Test.** [`sync-takes-a-new-file-along-with-its-directory.py`](../../checks/bugs/tests/copies/sync-takes-a-new-file-along-with-its-directory.py).

**Cost.** Such a sync scans the whole copy once more. A sync that is killed after the tracked files have moved leaves the new one where it was, unnamed. Moving it first would part it from neighbours that a clash holds back.
[`killed-sync-leaves-no-new-file-behind.py`](../../checks/bugs/tests/copies/killed-sync-leaves-no-new-file-behind.py) shows it: the next land lists the file as new, and says nothing of the move.

**Still open, and new with this fix.** A tester of it found that a held new file which a sync has moved is not recognised if its change is then kept and the file moves again, so it lands twice. `follow_kept` looks for it at the path that it was created with. No fix was tried. [`held-new-file-that-a-sync-moved-lands-once.py`](../../checks/bugs/tests/copies/held-new-file-that-a-sync-moved-lands-once.py) shows it.
