# A land of part of a directory

Area: Working copies

Found by a tester of working copies and Git. `land PATH` moved files that it did not name.

**Cause.** A directory that was gone from the disk counted as moved as a whole.

**Fix.** It does only if all its tracked files are among the chosen changes.

**Cost.** None that is known; not measured.

**Test.** [`land-path-moves-only-named-files.sh`](../../checks/bugs/tests/copies/land-path-moves-only-named-files.sh).
