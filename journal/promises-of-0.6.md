# The promises of 0.6, listed afresh

A model that wrote none of the product listed what the brief and the manual promise, and compared that with the judges. [The page on promises](../docs/promises.md) has the list.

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

## The last runs

These ran on release builds, on one shared machine of 32 cores. A model that wrote none of the product listed the promises and made the runs.

| Check | Commit | Seed | Faults | Result |
|---|---|---|---|---|
| [Promises](../docs/promises.md#the-check-of-promises), `global` | `3d98d28d` | 6611 | All 12 kinds | Nothing broken in 52,474 operations. One recovery was not judged. |
| The same, for that recovery | `3d98d28d` | 6611 | Kills and a dissolve | The pace returned. In 16,464 operations, one keep was reported as broken, wrongly. |
| Promises, `regional` | `3d98d28d` | 6612 | All 10 kinds | Nothing broken in 38,941 operations |
| Promises, `global`, on a saturated machine | `2543be0e` | 7101 | All kinds | `errors_are_retryable` broke once, and 32 scenes were not read back |
| Promises, `regional`, the same | `2543be0e` | 7102 | All kinds | `mirror_keeps_up` broke |
| [History](../docs/promises.md#the-history-check), `global` | `3d98d28d` | 6613 | All 20 kinds | Nothing broken in 6,837 operations |
| History, `regional` | `3d98d28d` | 6614 | All 20 kinds | Nothing broken in 5,570 operations |
| History, from 0.5.0 through an upgrade | `04593fe9` | 6605 | 6 kinds | Nothing broken in 2,316 operations |
| [The fleet and the races](../docs/promises.md#branches), both placements | `04593fe9` | 6607 | Kills, pauses and cuts | Nothing broken |

`2543be0e` has the release's code. It differs from `3d98d28d` in that a keep searches further for a moved line.

**Old data and programs.** On `3d98d28d`, the archives of every release from 0.1 to 0.5 open with the same digests. 0.5's two examples and its 144 tests of Python, MCP and the web page pass unchanged.
A session of 153 commands from its manual gives the same exit statuses, and loses no JSON field. [The changelog](../CHANGELOG.md) lists what does break.

**The misses.**

- A mirror that is killed again and again, sooner than it can finish a round, makes no progress. In run 7102 it was then left alone, and still did not catch up in the time allowed. What it had was right. The cause is not known.
- In run 7101, a command that the check had paused was ended by `SIGHUP`. The shell that started the check had ended just then, which is the likely cause.
- 12 s after a dissolve, landings still took nearly three times as long, with hardly a core idle. That recovery has no verdict. Nor have two earlier runs on a saturated machine, in one of which 14 calls gave up.
- A keep of a delete rightly removed its file, and `decisions_do_as_told` looked for one of that file's lines. That verdict is model-labelled.

**Not judged.** The load was a few hundred operations a second, so these runs say nothing of the full size. The fault `upgrade` has one build play both releases.
Neither an upgrade by regions nor a dissolve was made with `regional` placement. A killed process keeps its unsynced writes, so only the simulator tries a power failure. Nor was any promise judged that is marked *Tests* [below](../docs/promises.md#the-promises).
