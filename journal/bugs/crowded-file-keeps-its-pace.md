# A crowded file keeps its pace

Area: Crashes and limits

**Found by** a tester of sizes. Past 17,000 open conflicts in a file, a held edit cost twenty times as much.

**Cause.** The track and its earlier versions outgrew a shard of the cache, which dropped them. Each edit then built the track again.

**Fix.** Versions get only what the track leaves of the shard. A crowded track counts as no more than the cache keeps.

**Test.** `checks/bugs/tests/limits/crowded-file-keeps-its-pace.py`.

**Cost.** One such track in each shard may take more memory than the cache counts.
