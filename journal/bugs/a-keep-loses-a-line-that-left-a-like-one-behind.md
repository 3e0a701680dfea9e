# A keep loses a line that left a like one behind

Area: Decisions

**Found by** a tester of decisions. One change moved `listen(8080)` to another file in place of a stub, and wrote `listen(9090)` where it was. A keep against that left it in neither file.

**Cause.** A new value at the old place was enough to call the move chance, and only quote the line.

**Fix.** It is chance only if the line at the new place had merely another value too. Otherwise the keep is refused.

**Test.** `decisions/keep-loses-no-line-whose-old-file-has-it-with-another-number.py`.

**Cost.** None.
