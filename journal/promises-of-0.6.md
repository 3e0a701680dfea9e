# The promises of 0.6, listed afresh

A model that wrote none of the product listed what the brief and the manual promise, and compared that with the judges. [The page on promises](../docs/promises.md) has the list and the last runs.

## What had no judge

Pushes, the live mirror, chains of backups, rotation, repair and generated files had scripts, but no record under random faults. They now run beside the scenes, with nine more judges.
Overload, upgrade and dissolve were faults already.

Spoiling a record for each judge was a command that nobody had to run. Run again, it showed that the spoiler of `landed_means_landed` changed only edits which that judge passes over.
That judge sees an edit only at a cut that covers its answer's token, so in effect only one that is still held at the end. It was left so. A stored record now makes all 58 spoilers a test.

## What the new judges found

| Finding | What came of it |
|---|---|
| An agent that landed during a rotation got `revoked_key`, in two of the first three rounds | It asked a node that lacked the revocation for its grant. [Fixed](rotating-and-repairing.md), but for a change that is sent again, and while a group is out of reach. The manual now says so, and the judge counts those two apart. It still requires that the line lands once. |
| A mirror that was killed every 5 to 25 s made no progress for 160 s, on four crowded cores | It is probably because a round is saved only at its end, and a round with a commit for each of some 2,800 changes took longer. The product was not changed. The check now stops killing it after the last fault, and it has caught up in every run since. |

## Runs that gave no verdict

The first full runs, seeds 6601 (`global`) and 6602 (`regional`) on `04593fe9`, had `ogv bench` beside them, on a machine with a load average of 140.
Nothing was broken, but 245 and 124 scenes were not read back in time. In the second, the pace had not returned after two faults, and 14 calls gave up: a push, and 13 reads of past cuts.
The nodes had 2 of their 8 cores then, and none was idle, so the judges said `NOT JUDGED`. The cause was not shown beyond that. `--reading` now allows more time to read back.

Seeds 6608 and 6606, on the same build with no benchmark, read back every scene and broke nothing. The history check passed there too, with seeds 6603 and 6604.

On `3d98d28d`, seed 6611 had no verdict for the recovery after its dissolve. The rate stayed near 200 a second, against 239, and the median near 350 ms, against 129. The nodes had 1.9 of 7 cores, and 0.6 was idle.
A shorter run with 12 cores was back in 3.1 s, as three other dissolves had been within 4 s. What else took the cores was not found.

## A false alarm

That shorter run reported `decisions_do_as_told`. Two actors had undone one `--all` at once. The held undo deleted a file, and also put an old line back in it. Someone kept it, and the file was deleted, as its side showed.
The judge wanted the old line in the tree. It now asks instead that the file be gone.

## Programs of 0.5

A session of 153 commands, written from 0.5's manual, ran with both releases. Every exit status and JSON field was compared, with its value unless that was an id, a time or a large number.
Apart from a benchmark's measurements, 0.6 only adds fields. The session's repository, as 0.5.0 left it, is now one of the stored archives.
0.5's `cluster plan` was run, but its nodes were not started: that takes `--new-disk` now, as the changelog says.
