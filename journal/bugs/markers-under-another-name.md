# Markers under another name

Area: Working copies

Found by a tester of working copies and Git. A short file with conflict markers was moved with a plain `mv`, and landed as a new one.

**Cause.** Only changes with the marked file's id were checked.

**Fix.** While a marked file is missing, every changed file is checked for its markers.

**On the way.** Any line like a marker counted at first, which held back a guide to Git. In another file only the very lines that a sync writes count.

**Cost.** Those files are read once more.

**Test.** [`markers-stay-out-after-mv.sh`](../../checks/bugs/tests/copies/markers-stay-out-after-mv.sh).
