# Inputs near the limits stop no node

Area: Crashes and limits

Found by a seeded test of large inputs. A node of 1 GiB aborted on 32,000 paths of 4 KB, on rewrites of 300,000 hunks, and on an HTTP undo or a merge of 12 MB of blank lines.

**Cause.** The index of a run had a whole key for each block. Each of the allocator's arenas kept the peak of a load. A client inside the node counted a file by its bytes, and took it apart into lines.

**Fix.** A block grows with its separator, heavy work allocates from one arena, and such a client counts long files by their lines. See [weighing in bytes](../weighing-in-bytes.md).

**Test.** [`inputs-near-the-limits-stop-no-node.py`](../../checks/bugs/tests/limits/inputs-near-the-limits-stop-no-node.py).

**Cost.** A node with 4 GiB refuses an HTTP undo or a merge whose long files have over about 5 million lines in all their versions.
