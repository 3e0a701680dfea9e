# A power cut after a land empties no file

Area: Working copies

**Found by** a tester of power cuts. The index outlived the cut and a landed file's bytes did not, so the next land emptied the file on main.

**Cause.** Only files that ogv had written were flushed. A land records files that other programs wrote, mostly with no flush.

**Fix.** A land flushes its files and their directories, at the old paths too, before it keeps the signed change.

**Test.** `checks/bugs/tests/copies/power-cut-after-a-land-empties-no-file.py`.

**Cost.** A flush of each landed file and of the directories above it.
