# Files as images

**Problem.** A file of 7 KB took 26 KB as a track, every read built and encoded it again, and a hot file was sent whole, 240 KB, to each of 300 agents.

## A base and a tail, not blocks

Blocks with content ids were the plan for large files. But between two reads by one agent, the hot file takes about 300 edits, which touch nearly all of its 25 blocks.
Only the steps themselves are a small difference. So an image is a base and an append-only tail, and an answer is a slice of those bytes. A version is an offset and a
running hash, so two nodes, or one node's two rebuilds, can never take each other's for their own. Steps go by position and carry their own sources, so folding the tail changes no version.

Large files then needed nothing more. The fast path scans runs and never the text, and a track adds its own splices to the same tail.

| Lines | Track, bytes | Image | Read from the track, µs | From the image | Client unpacks, µs | One step |
|---|---|---|---|---|---|---|
| 50 | 10,300 | 3,900 | 7.4 | 3.2 | 18 | 6 |
| 170 | 18,500 | 7,700 | 12 | 3.4 | 33 | 9 |
| 3,000 | 700,000 | 330,000 | 630 | 18 | 650 | 150 |

A prototype had 4.2 KB for the second row. The rest is authors and receipts spelt out, 92 bytes a source, so that a client needs no dictionary, and a tail that is on average half the base.

| For 170 lines | Image, bytes | A patch, against the track's |
|---|---|---|
| Fold at the base's size; compress text from 1 KiB ([now from 4](cost-of-the-peak.md)) | 7,750 | 1.3 times |
| Compress from 256 bytes | 7,510 | 1.6 |
| Fold at half the base's size | 6,710 | 1.9 |
| Both | 6,570 | 2.2 |

A patch is no cheaper on an image than on a track that is warm in the processor's cache, because of the folds. The gain is in memory and in reads.

One-shot calls to zstd made unpacking take 61 µs in place of 33, and a patch 30 in place of 19. Each thread now keeps its contexts.

## Why the fast path is the same rule

The rule picks the best set of edits in the order of the ranking. An edit whose needs are applied and whose slots are free is in that set whatever its rank. So the image needs depth only to tell the
next author which edit is deepest. Three things still had to be guarded, and each has a planted bug:

- A held edit may want those gaps, and would then move to another conflict. The image has a list of them, so it also serves files with conflicts open.
- A settled edit can come again with its gaps still live. The image knows the greatest depth and stamp of any edit that was ever held.
- Of two equally deep parents, one from another second lends more. Unless the known parents already give the most that any could, the patch goes to the track.

## A track from an image

Without one, a file's first contest replayed its whole history, and every file that had ever been contested paid for checkpoints of a track too. Edits that spend only gaps which
were live in a calm image cannot disturb anything before it, so the earlier edits become stubs.

Treating the image as one large `Create` would have been less code to build, but conflict ids and the order of slots depend on the real makers, and every answer would have needed translating. Each maker
instead gets a made-up hunk for each of its runs. The first version took every stub to be applied. The random histories found a settled edit whose lines a decision had copied, reported as applied.

Views never came to use it. They keep a checkpoint of the track beside the image, and so about 500 lines of the rule's most delicate code ran only in their own tests. It was taken out again.
Commit `5a7ae9a` has it, should a file's first contest ever show in a profile.
