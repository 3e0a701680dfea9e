# A typed merge looks in the contested file

Area: Decisions

**Found by** a tester of undo. It was refused as if its text were not there, when the held change also moved the file to a taken path.

**Cause.** It looked only in the file that had the path.

**Fix.** It looks in the conflict's own file too. The refusal now says that two files claim the path.

**Test.** `checks/bugs/tests/undo/replace-looks-in-the-contested-file.py`.

**Cost.** No calls or format. Latency was not measured.
