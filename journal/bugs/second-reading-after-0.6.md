# A second reading of the tests that changed after 0.6.0

Area: Checks

A model that wrote none of them read the changes to older tests and checks from `57b65d36` to `58d0701e`. It ran nothing, so all of this comes from reading.
No test file was deleted, and none of the looser checks was seen to hide lost work. A star marks what the author had admitted.

| Where | What changed | As strict? | What would restore it |
|---|---|---|---|
| `ogv bench`, the search for a rate | A rate holds if its p99 is within 100 ms of three medians. It was one. At a median of 105 ms, the bound goes from 205 to 415 ms. The manual says so. | No. Old and new rates cannot be compared. | Keep the old bound for changes to one file. |
| `ogv bench`, `half_applied` | A sample with an unreadable file now counts as `other_failed`. That ends a false alarm. | Slightly less. Its other files are not compared. | Judge the files that were read. |
| Store, `a_mark_makes_new_disks_last_and_one_new_disk_needs_none` | Disks that were replaced in turn, unmarked, had to take writes with a seat down. Its successor requires a refusal until one is marked. | No for staying up, stricter for safety. It is the price of fixing lost work. | Nothing, while that rule stands. |
| `destroyed-region-of-two-loses-nothing.py` * | The script marks the new disks before east must write alone. | No, for the same reason. | Also check, before the mark, that the refusal asks for it. |
| Simulator, marks | A disk is marked only when an alarm asks, and a group that was ever used is not founded again. But disks of a used group are now marked too, within 3 s of the alarm. | Stricter for founding. Looser for recovery, which had to come unaided. | In some seeds, mark only after the last fault. |
| Simulator, pinned seeds | Marks and resuming seats can change their runs. They still assert only that nothing broke. | Not known. | Have each assert that it reaches its scene. |
| Door, `late_landings_are_an_overload_sooner_if_the_node_is_busy` * | A busy node must see an overload at 170 ms late, not at 100. The calm case also went from 0.6 of the threads to 0.5. | No, though 150 ms must now be no overload. | Put 0.6 back. The rest needs the old threshold. |
| `crowding.rs`, its one test | One full node of two counted as crowded. Now it must not. | Reversed. Clients may go abroad where they had to stay. | The old rule, or a measurement with half of the nodes full. |
| Balancer, `a_hot_shard_gets_room_in_a_few_moves_and_then_nothing_moves` * | It may end with a node still crowded, once a move changes nothing. The last bound is still 0.65. | No. | Assert that what stays crowded has nothing more that fits elsewhere. |
| Balancer, `nothing_moves_while_there_is_room_or_where_there_is_none` * | The hot shard that must cause no move takes 0.1 of a node, not 0.3. | No. | Add a case just under the new bound of 0.45. |
| Balancer, shards that have lost every node | It counted emptied nodes. It now checks that each orphan moves once, and no other shard does. | Stricter. | |
| The idle watcher's budget * | One more allocation in the client, in both sizes of cluster. | No, by 5%. | 19.7 and 19.8. |
| View, `an_authors_notices_are_its_share_of_all_that_are_kept` | Its successor compares with a view that forgets nothing. But it passes over any of the author's shards that the small view says it dropped. | Stricter in its reference. Looser in that nothing bounds the drops of one answer. | Require that a view with room drops none. |
| Judge `decisions_do_as_told` * | After a kept delete, that side's lines need not be in the tree. They must be gone from its path. | Yes. The old demand was wrong, and the new one has a test. | |
| Spoiler of `landed_means_landed` | It spoils edits that are held to the end, since the judge missed those held in a race. The judge is unchanged. | No. The spoiler was fitted to the judge. | Judge edits that are held and later decided, and keep both spoilers. |
| Judge `mirror_keeps_up` * | The mirror is not killed after the last fault. | The judge is new, so nothing older is looser. The stall that it found is not fixed. | A marked script with a mirror that is killed again and again. |
| `replace-works-after-a-restart.py` * | The seat's machine reboots, where its process only restarted. | Yes. A new script covers the restart. | |
| `regions-are-upgraded-under-load.py` | The files are imported before the first load. Its rate comes from the looser search, so it can only rise. | Yes. | |
| `repeated-protect-applies-once.py` | It delays whole TLS records, and tries more often to set its scene. The verdict is the same. | Yes. | |
| `checks/indexes.py` | The README lists only lost work, wrong answers and security. The page of known issues still has all. | No. | Done: it lists them all again. |
| Four scripts that lost their `Known issue` line | Their scenes and verdicts are the same, and they must now pass. | Stricter. | |
| Simulator's upgrades, the store's random faults, `SharedMap`, stored releases, fuzz seeds | Each keeps its old cases and gains more. A seed with an upgrade also runs without it. | Stricter. | |

The other changes to older tests only follow new fields and signatures.
