# A false blob stops only its file

Area: Crashes and limits

Found by a tester of guards. One blob whose hash was not that of its chunks stopped every clone, sync and mirror, with an error that named no file.

**Cause.** The error of one file's download ended the whole job.

**Fix.** A clone or a sync leaves that file off the disk and names it, as it does one that the disk cannot hold. An export leaves it out of the commit, and
warns. A damaged node's error is told apart, and still ends the job.

**Test.** [`false-blob-stops-only-its-file.py`](../../checks/bugs/tests/limits/false-blob-stops-only-its-file.py).

**Cost.** Such a commit lacks a file of its cut. Nodes still take such a blob, as checking it would mean reading all its chunks.
