# What an operation of the peak costs

## The problem

Images, chained calls and the hub feed were each measured alone, and should together have halved a node's work. Run together, the peak cost
1.5 times what it had in version 0.1, and at a sixth of its rate it collapsed.

All figures here are from three local nodes on 8 cores, with round trips of 60, 100 and 150 ms, in a build with frame pointers and no link-time optimisation.
Other work kept the machine's memory busy, which about doubled every cost. Each is one run, so only the ratios count.

## The collapse was in one project

Popularity is Zipf, so at full size the busiest project takes 1,470 operations a second on 500 files. Its busiest file is in 25 claims a second. A run at
a tenth of the size never meets that. `ogv bench --rate 1470 --files 500` is that project alone, and needs only a few cores.

| That project alone | Landed a second | Saved for each | Calls for each | µs for each |
|---|---|---|---|---|
| At first | 719, and falling | 5.6 | 16 | 8,200 |
| A claim that cannot land is voided at once | 1,298 | 1.5 | 7.1 | 3,100 |
| And tracks share their past versions, and the rest of this page | All | 1.4 | 6.7 | 2,600 |

The driver followed the rule's steps in order: wait for rivals, give way to an older one, and only then look at obstacles. So a claim that was already
stale stayed pending, or tried again up to 24 times. Each attempt made younger claims give way and try again too. A driver may always void a claim that it has not
published, so it now looks at final obstacles first.

The trial of a stale claim also took back everything that had been built on its rival, to learn which of two obstacles it had. It now stops at the first firm edit.

One edit in five is held in that project, and each takes about 16 calls: its author and its rival are both told twice, and both read. A notice now names the
decider, which saves both a fetch from a store, and the rival a trace of the file unless the decision changed lines.

## The rest is flat

At 2,000 a second on 50,000 files, version 0.1 took 1,160 µs and this one 1,760.

| Part | µs | What was done |
|---|---|---|
| Reducing changed files in the background, in every region | 285 | Nothing but the next row. See below. |
| Loading a file for the first time, within that row and the reads | 165 | Its image is made with no track, and from the compressed text in the log. Text under 4 KiB is not packed. |
| Parking and waking threads | 170 | Nothing. Version 0.1 had the same. |
| Applying packs | 140 | |
| Decoding packs for the feed | 95 | |
| Decoding a whole pack to fetch one operation | 13; 80 in the busiest project | A holder remembers four bytes of each recent id. |

**Not reducing a file until it is read** would spare two regions of three the first load. But only reduction can tell that an edit opens no conflict: one that names the
newest edit as its parent may still spend a dead gap. Lists would then differ between regions, or would do the same work every 5 s.

**Huge pages** saved no time that we could measure: 1,756 µs with them and 1,818 without, where runs differ by more. They took 2,700 MiB after an import against 1,560, since each
thread's heap touches many of them. They are off. Purging freed memory at once halves the rest, and costs a fifth more CPU in an import, so that stays as it is.

## A tree larger than the cache

A node of one core has about 125,000 files and room for the images of 90,000. By the load's skew, one use of a file in five or ten then misses. A miss
replayed the file from its last checkpoint: tens of links, each a read of its own at some place in gigabytes of log.

| Option | Why not, or the result |
|---|---|
| More checkpoints | The log only grows. One image for every eight patches would add 600 bytes to each. |
| A larger cache | It puts the problem off, and misses the target for memory. |
| Smaller images | They could halve at most. |
| Writing an image out as it leaves the cache | It leaves on any thread, and perhaps while it is locked. |
| **Writing it out after a load that took three links or more** | Kept, as the *stash*. Each link is read back about once, and a tree that fits in memory writes nothing. |

The stash reuses its room, is never synced, and starts empty, so it has no format to keep and no crash to survive. The page cache holds what it can of it.
With a cache for under a third of 10,000 files, reading the stash took 1% of the CPU, and replaying name tracks 5%. So those are stashed too.
It has not been measured where the page cache is too small.

## Two ways in which a busy node made others busy

A node sends a read to another region if its view will not reach the token soon, or if it has too many files to load. Both were meant for a node that has just started.
But the first was judged by whether the applying thread had been idle in the last second, and a healthy node at a high rate never is. The second fired whenever eight loads
were slow. Each read that left had to be loaded in the other region too. Now the first needs a real backlog or one long batch, and the second a view that is under 30 s old.

## Where the disk goes

For each acknowledged change, a region's store grows by about 600 bytes, the view's logs by 615, and its table by 130 to 235 before compaction. Of the logs, 90 bytes are checkpoints in a
young repository, and 220 once files have been edited often. The text is stored twice, once by pack and once by file. Under 1.2 KB would take storing it once, or far fewer checkpoints. Neither was tried.

## HTTP

With two threads, a node spends 147 µs on a landing by the Rust client and 639 on one over HTTP. A tenth of that is checking the signatures of its three requests, and another tenth sending their answers.
The node also does the client's work: it unpacks the file's image three times, and drafts the operation. Reads that want no lines could be spared the unpacking, which would save about 6%.

## Wrong guesses

- That the design's savings would add up. A read is cheap now, but an image takes a patch no faster than a track did, and a contested file pays for both.
- That the slow part of many nodes would be their own traffic. On 18 local nodes no new cost stood out.
