# Weighing in bytes

**Problem.** Six legal inputs aborted a node, one of them every node at every start. Each bound counted rows, patches or items, and a client chose their size.

**The rule.** What a client can size is weighed in bytes, and admission refuses what the smallest node could not apply. Stored operations cannot be refused, so each cost was first cut at its cause.

| What | Options | Chosen |
|---|---|---|
| Rows of directories | Keys that are hashes: still 250 rows for a path of 500 bytes. No rows: a seek in every run for each new file. | Rows only for the first 16 parts and 256 bytes. The usual path costs what it did. |
| Uncommitted rows | Spilling them to a run that is not listed yet bounds even one batch, but gives the table a third kind of layer. | Applying waits for a commit. A pack has 1 MiB or one operation, so one batch is bounded. |
| Many hunks | Joining them in the client loses the authors of the lines between. Keeping such text as a blob loses all. | A track is saved after 32 MiB of edits by weight, for good, so that a read of the past replays no more. |
| Many lines | A bound on lines would turn files into blobs that fit today. | 4 bytes a line, in parts that are never copied, and a weight that counts them |
| A client inside the node | An undo, a decision or a merge takes about 100 bytes a line, and aborted a node on 12 MB of blank lines. Counting every file's lines would refuse wide merges that land today. | Files and operations of over 32,768 lines count by their lines, for those calls alone. |
| The smallest node | A fixed limit would refuse 1.5 million files, which land with 4 GiB. Memory in the layout needs a new level. | A figure in each node's status, which the pact carries already. It is asked for only by what would not fit 128 MiB. |

**The numbers.** By heaptrack, two rewrites of 150,000 hunks took a node to 210 MB of heap, for a weight of about 77. A reservation for the sources of a file was 32 MB of that, and is gone.
So a file may weigh one budget, which is a quarter of the node's limit. 

**Wrong guesses.**

- We first checked the width of a change after its staleness. The node still aborted, in the check of its parts.
- A file's weight at first counted the decoded parts of the very change that was being admitted, and so refused the second version of a file that fits.
- The seeded test at four times its size still aborted the node, with a heap of 230 MB. Each of the allocator's four arenas had kept that peak. Heavy work now allocates from one.
- At eight times, it showed that a run's index had a whole key for each block of 2 KB, so among long paths it was as large as the table.
- A checkpoint by the weight of patches missed the publishing step, which weighs nothing and brings in all its parts.

**What is left.**

- A node with a `ulimit` of 1 GiB aborted after several inputs near its limits, [which is probably mended](bugs/arenas-keep-a-small-nodes-addresses.md). So did one under 80 HTTP lists at once, after a refused change of over 262,144 files had staged its parts. That was seen once.
- A change is still applied in one batch. One that an earlier release saved, and that is too wide for a node, needs more memory there.
- Every node keeps each file's ends, each tag and each open conflict in memory. Those grow with the repository, by a bounded size each.
- The parts of one change are added up by the node that takes them. A program that signs by itself and sends each part elsewhere is held only to the file's weight so far.
- A node that has not answered since the admitting node started does not count.

[`inputs-near-the-limits-stop-no-node.py`](../checks/bugs/tests/limits/inputs-near-the-limits-stop-no-node.py) draws thirteen kinds of input against a node of 1 GiB, and then rebuilds its view.
