# What old conflicts cost

## The problem

`peak` leaves 25 to 40 conflicts a second open. On 48 machines it held 30,000 a second for nine minutes, and fell behind at 35,000 of them. Three nodes then spent 40 to 45% of their time on making tracks again.

**We took those for the hot file's nodes. They had the most popular directory.** A file with four open conflicts counts as crowded, and keeps two minutes of earlier versions. One after another, that directory's 500 files became so.
Each had room for a quarter of a shard of the cache, and nothing bounded their sum. A dump of a full cache on one machine showed 77% of it in versions, and the tracks that it kept falling from 45,000 to 10,000.

## The changes

Figures are of three nodes and the load on four shared cores, with the `timing` profile and round trips of 60, 100 and 150 ms. Each is from one run, so go by the counts and shares.

| Change | Gain |
|---|---|
| While the cache is over three quarters full, tracks under 8 MB keep 8 s of versions, and only if they take four patches a second. A list keeps the track of a file with open conflicts. | With 11,500 conflicts in 1,000 files, 700 operations a second and 250 MB for tracks: 64 patches were reduced for each operation, and then 12.6. |
| Those slower files then keep none of the last seconds' versions either | 2.0 patches, in the same scene. The cache stayed at three quarters, with 1,700 tracks where the first build kept 370. The busiest node took 15 s of processor time in 25, against 30. |
| A track's maps are B-trees of shared nodes, and its text has tiers, so a copy follows neither the conflicts nor the text | With 52,000 conflicts on the hot file and 250 edits a second: bringing files up to date for readers fell from 10.8% of the nodes' samples to 5.7%, and a node from 1.3 to 1.5 GB to 0.7 or 0.8. The nodes' whole processor time did not change measurably. |
| A page of all conflicts is bounded by id. The views first say how many they have, and ids are spread evenly. | Not timed. When one file had most, each other view outlined 266 conflicts and then up to 1,000 for every page, of which a few dozen were used. |
| A search by id first asks whose index has it, and then only that view | Not timed. Each view of the region had looked at all its queued files. |
| `removers` takes its first page whole, so that it can be kept | Not timed |
| A watcher's answer outlines at most 32 conflicts of a file | After a restart, each of 300 watchers heard of its 170 old conflicts, and each conflict came with a copy of all the others. That was most of the nodes' time for a minute. Not timed after, as such notices are no longer made. |
| `ogv conflicts` prints as it lists | Beside 52,000 on idle nodes, its first output took 1.1 s from a release build, and `--json` printed nothing before the end. A debug build's first JSON now takes 0.22 to 0.26 s. |

A budget that all files' versions share was not built. Versions are only trimmed when their file takes a patch, so those of files that have gone quiet would have held it against the hot file.

## What is left

- **A read of all of a file's outlines.** The load compares regions so, about every 2.5 s for the hot file. Beside 52,000 conflicts that was a third of the samples above, where it is twice as frequent.
  It decodes each kept outline, numbers its sources anew, and encodes it again. Sending them as they are kept needs another form of answer.
- **Checkouts at past cuts** are 4 to 9% of a node. Each busy file is rewound or replayed, at 20 to 45 µs a link. Only a history of the text alone would end that, which we estimate at over 1 GB a node for five minutes.
- **The hot file's checkpoint** holds all its held edits, so it grows with them. The next one waits in proportion, but the index of conflicts waits for each.
