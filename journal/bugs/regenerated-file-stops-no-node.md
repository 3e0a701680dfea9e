# A regenerated file stops no node

Area: Crashes and limits

Found by a tester of limits. A generated file of 12 MB, in which every other line changes, aborted a node of 2 GiB at its third version.

**Cause.** A hunk has a dozen bytes, and takes about 250 in a track. A replay decoded 4,096 patches at once, no track was saved before 24 patches, and a track's weight left its large records out. Background work loaded a file beside its readers.

**Fix.** Edits are [weighed](../weighing-in-bytes.md) by hunks and lines. A replay goes in batches of 32 MiB, and a track that has taken so much is saved at once, without its old edits. Background work, trials and digests keep a turn for as long as they have the track.

**Test.** [`regenerated-file-stops-no-node.py`](../../checks/bugs/tests/limits/regenerated-file-stops-no-node.py).

**Cost.** Such checkpoints stay in the log: about 45 MB for each version of that file. A track that outweighs its cache is still loaded again for each part of a change, so a version takes such a node tens of seconds.
