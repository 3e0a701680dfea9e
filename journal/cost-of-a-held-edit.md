# What a held edit costs a busy cluster

**Problem.** Delay makes more edits collide, and each held edit costs many plain ones, which adds delay. On 24 separate machines at 18,000 a second, 4.7% of `peak` was held, at about 30 calls between nodes each.
Watchers' catch-ups took a fifth of the hot file's node.

All figures below are from single runs on a machine that was compiling, where every cluster was overloaded. So they are counts, or shares of a profile. No change was timed by itself.

## Costs that grow with the delay

| Cause | Change | Before | After |
|---|---|---|---|
| A busy file's versions were thinned by halving the older half again and again. They spanned about 7 s in place of 30, with gaps of thousands of patches. | Drop the version that leaves the shortest gap for its age. Keep a rewound track while it is being read. | Rewinding was 13 and 19% of the nodes' time with the hot file offered 800 and 1,000 a second | 2.6%, in a run that landed half as much |
| When a mailbox changed a shard's source, every notice in the first answer sent its addressee to catch up. A node that is 2 s late causes two such changes. | A notice of what happened after the last mark is news as it is. A node that comes back waits for six probes, by when the mark has passed its backlog. | 0.007 to 0.03 catch-ups an operation, for 145 to 329 µs | None in the test of a freeze, but see below |
| A catch-up replayed the hot file from its checkpoint, and searched the files of shards that nobody had asked for. | It starts from a version in memory, and chooses the shards first. | 11% of that file's node | See below |
| Each collector and each list walked the whole queue of changed files, under the index's lock. | The queue counts its files by tick. | Found by reading | |

We had taken the rewinds for the price of reading sides at a past cut, and had weighed reading them at the present, or working them out ahead. A log of each rewind showed otherwise: only 765 of 9,141 reads of the past rewound at all.
The median took back 122 patches, and a tenth took back 1,600 to 9,500.

### What that missed

With all of those, 24 machines landed 30,000 a second of `peak`, but catch-ups still took 28% of the hot file's node. `fleet` tipped over at 15,000, with searches and lists taking 28 to 37% of every node.
These causes were inferred from the profiles, and their changes have not been measured.

| Cause | Change |
|---|---|
| A track is out of the cache while it takes patches, so a catch-up often found no versions of the hot file. | It looks with the file locked. |
| Views apply packs in different orders, so some notices near the mark were not known to be news. Nor were any after the first answer. | Every answer is judged. A view that has been open for a minute may repeat a few seconds. |
| A search by id rewound every queued file that had been contested since its cut. If the index had never seen the conflict, it rewound all contested files. | The index also notes conflicts that came and went between two looks, and a search looks only at the files that it names. |
| A list of one's own looked at the files of everybody's slow changes. | It keeps to the author's files. |

A catch-up still reads every link between its two cuts, and the list of all conflicts still rewinds the files of held changes.

## Calls between nodes

`peak` on 12 nodes and 1,000 files, at 300 a second for 25 s, with about 885 held edits in each run. The later build also has that day's work on [claims and packs](many-nodes.md).

| Calls for each held edit | Before | After | What changed |
|---|---|---|---|
| `dossier_at` | 1.45 | 0.96 | A watcher read the dossier of any change that deletes a file or has met a decision. One read of that file, or of the change's label, now shows that it would add nothing. |
| `peer_read` | 7.5 | 5.0 | That, and a voided change is read back once, at one cut. |
| `peer_conflicts` | 2.9 | 1.9 | An author's watch takes the outline that its landing has made. It waits up to 100 ms for that, and otherwise asks, which took 0.1 calls. |
| `peer_operations` | 6.8 | 3.1 | A dossier fetches contenders by their receipts, and asks the index only for attempts. |

A small change is now outlined on the thread that is asked, and so is a small file read a few links back. `peer_conflicts` took 266 µs a call before, and 206 after.

## The client

| Change | Share before | After |
|---|---|---|
| A decision spells out only the contested stretches, takes in a writer's lines when it first asks about one, and seeks a moved line only if that could matter | Making decisions was 8.7% with the hot file | 6.0% |
| It looks up the grants of those in the stretches, and not of every writer in the file | 1.5% | 0.6% |
| A list sends a file's head once | Decoding lists was 4.9% | 4.3% |

The generator now starts more threads for `--lock-share`. At the full share its six threads would have needed about six cores, so they could pass for a limit of the cluster.

## Not done

- **Deciding without the whole file.** Bringing a picture up to date is now the client's largest cost with the hot file or the lock file, at 13 to 18%. A report promises the file's text, and twins are sought in all of it.
- **An image that takes a void.** Building tracks for the uncontested files of failed changes is about 5% of the nodes' time, and grows with a file's history. But the index, the notices, the sides and the decision that follows all need the track,
  so an image would need most of the rule.
- **Telling a rival only of its own files.** A watch promises a change's conflict whole.
- **The hot file from Python** cost the nodes 4,255 µs an edit at 400 a second before this work, where an ordinary edit cost 2,988. Lists and sides were 7% of that. The rest is what any call on its own connection costs at a low rate, so cheaper conflicts cannot bring it to 1,500.
