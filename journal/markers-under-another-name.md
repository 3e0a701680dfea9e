# Markers under another name

Area: Working copies

Found by a tester of working copies and Git. A short file with conflict markers was moved with a plain `mv`, and landed as a new one.

**Cause.** Only changes with the marked file's id were checked.

**Fix.** While a marked file is missing, every changed file is checked for its markers.

**Cost.** Those files are read once more.

**Test.** [`markers-stay-out-after-mv.sh`](../checks/bugs/tests/copies/markers-stay-out-after-mv.sh).
