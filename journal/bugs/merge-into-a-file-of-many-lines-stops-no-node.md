# A merge into a file of many lines stops no node

Area: Crashes and limits

Found by a tester of the bounds on memory. The submit of a one-line edit of a file with 8 million lines aborted node after node of 1 GiB.

**Cause.** A node checks a merge line by line, and counted the file by its bytes.

**Fix.** Its own clients count a file of over 32,768 lines at 128 bytes a line.

**Test.** [`merge-into-a-file-of-many-lines-stops-no-node.py`](../../checks/bugs/tests/limits/merge-into-a-file-of-many-lines-stops-no-node.py).

**Cost.** Such a merge is refused as `too_large` until the nodes have more memory.
