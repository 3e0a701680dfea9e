# A stale buffer reverts a colleague after its own edit has landed

Area: Working copies

**Found by** a tester of working copies, in a random walk. A sync merged a colleague's line into a local edit, which then landed. The file came back as it was before the merge, and the next land took that line out. An editor that has not reloaded is enough.

**Cause.** The guard knew only the version from before both edits. The stale file had one of the two changes since then, its author's own, and so passed for current.

**Fix.** A sync that merges a file also notes that file as it was. It counts once the file has landed. At first it counted at once, and a random test of working copies had a sound land refused, in which the author had rewritten the merged line.

**Test.** `checks/bugs/tests/copies/stale-buffer-of-an-edit-that-has-landed-reverts-nothing.py`.

**Cost.** One more text is kept for each merge.
