# A subdirectory has one vote

Area: Whole changes

**Found by** a tester of directory moves. A regression: moving one large subdirectory back cancelled the whole move for late files.

**Cause.** Whether a directory is back was a vote of the first 32 files beneath it, at any depth.

**Fix.** Its entries vote, a subdirectory once, and the files that are directly in it must not be against.

**Test.** [`new-file-follows-though-a-subdirectory-is-back.sh`](../../checks/bugs/tests/whole/new-file-follows-though-a-subdirectory-is-back.sh).

**Cost.** Up to 32 short listings on the node for a directory that has moved. Not measured.
