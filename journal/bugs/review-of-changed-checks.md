# A review of checks that were changed

Area: Checks

Each was read by someone who had not written it.

| Change | As strict as before? |
|---|---|
| The simulator lets a landed edit be displaced if its file waited for a path, is then deleted, and the edit is in an open conflict | No, by that one case, and rightly: the edit was in no tree, so Lasting does not cover it. Any claimed delete is excused there, and not only a decision. The same change is stricter about quiet edits, whose twin must now be applied. |
| Three stories in place of replayed seeds: a stand-in, a view in a cut, and a refusal of a level | Stricter, as the seeds no longer played their faults. Each failed when its fix was taken out again. The last holds the node to its rule, and does not stage the race. |
| A wait of 5.5 s after the cut, in four scripts of a heal | Yes. They judge what happens at the heal, and all four still fail on 0.2.0. The wait did not rule out what it was added for, so [conditions replace it](scripts-keep-clients-on-their-side.md). |
| A wider bound on how evenly shards are spread, once none may follow one group | No. Of its seven layouts only that of 2, 3 and 4 nodes needs it, being off by 6.83 shards. The other six have the old bound of 2.5 again. |
| The simulator takes a change for whole if a later one, which was tried with it, deletes its file and its lines end in a conflict | No, but it is a false alarm that goes: the delete came after the whole change. It is wider than it need be, as any claim that was both published and voided enables it. |
| With `regional` placement it lets a node void a change of which another decision has settled or repeated a part | No. That change is in the tree in part, so the `Void` follows the rule. It does not ask that the decision came from across a cut, so it could hide a needless `Void` after any fault. |
| Its users take `ambiguous` for a refusal | No. A decision that is made again may rightly be refused so. It is passed over for other changes too, though what they saved is still judged. |

The last three were only read, and their seeds were not replayed.

## The changes to scripts, read again

A second reader went through the 26 commits from `1a4f806` to `2258465` that changed a script or a helper.

| Change | As strict as before? |
|---|---|
| `signed-change-outlives-its-grant` signs before its node dies | No: the change that is signed after that was no longer judged. It is back, and must now be refused for good, as the manual says. |
| `import-leaves-no-void-for-later` goes on if Bob's change is out of the tree | No: it did not ask that a conflict has that change. Now whichever change is out must be held, and the other whole. |
| Two scripts were marked as known issues | No, but the README lists both. The one that needs a race can no longer fail. |
| Two scripts went from nine nodes to three, and one from three to one. One takes `recovering` for started, and one plays several rounds. | Yes. All five still show their bugs on 0.2.0. |
| Longer waits in set-ups, conditions in place of sleeps, and one helper for rescues | Yes. No verdict changed. |
| The bound of 7 shards for the layout of 2, 3 and 4 nodes | No, but the old bound cannot hold with the fix that trades shards. It is the measured 6.83, rounded up. |

The history check's two allowances [were narrowed](history-check-allows-only-two-cases.md).

## The changes for level 5

| Change | As strict as before? |
|---|---|
| The history check accepts a refused keep, and a withdrawn decision | No: neither needed a cause. [Both do now](withdrawn-decision-is-read-back-after-its-refusal.md). |
| In an upgrade it compares no log of 0.3 with a later one, and passes over a claim whose steps are all from 0.3 | Yes. The order of the log has changed, and one step from the new build is enough to be judged. Other runs have neither exception. |
| `nine_nodes_killed_at_once…` allows more operations after the second restart | No, by a witness's late step. Nothing can be lost unseen: all four digests at the earlier token must still be the same. |
| With `regional` placement, only the home's writers in the command line's fault tests made whole changes | No: only the region that is cut off has to stop. The third region's writers make them again, through the cut. |
| The test of a toll was replaced | Yes, for the new rule that an overloaded node is not left. It counts every call exactly. A call that is put off is now sent twice, where the old test allowed 3% more than once. |
| `dead-claim-blocks-nothing-in-a-cut` restarts the dead node before it judges | No: it would have passed if only the restart ended the claim, or if no claim had been saved. A witness must now void it while the node is down. Under load that script then failed, as its first client had 3 s to connect. That client now dies with its node, and has no short timeout. |

## The changes after `40527d0f`

| Change | As strict as before? |
|---|---|
| The account of lines computes a list's newline and crossed lines, knows a change's other operations, a restored file and a displaced line | Yes, and stricter for lists. |
| It lets the undo of a move give a line an order that it has had | No: any such order passes, and not only that from before the move. |
| It takes a kept copy to remove what its original did | No: it does so for any decision on the copy's conflict, a drop too. |
| `decisions_do_as_told` did not demand a line that any kept side had in its base | No: that spared a moved line, and one that another kept edit was built on. Now it spares only those that had left the tree. |
| The check of promises takes a line as held if a side shows it standing, and the tree lacks it | No: it does not ask that the line's file is deleted. |
| `random-squashes-bring-back-nothing` requires people's lines beside Git's side | Yes, but it takes the contested stretch from the product, and ignores order. |
| The driver on real input follows one hint three times | No for that refusal, whose cause it does not check. Any other now fails at once. |
| An idle watcher on twelve nodes may allocate 19.4 times, and not 8.2 | No: it was measured at 10.1, so the usual margin gives 11.7. |
| MCP's tests of cancelled work and of blank arguments, the view's test of notices, and `undo OP .` in a script | Yes. The simulator's stories now show that the right watcher is woken. |

Three of these have been narrowed since, and a change to the benchmark put right.

| Check | Now |
|---|---|
| The undo of a move | It may restore only an order that the line had just before the move, in the tree or in its author's read. |
| A copy removes what its original did | Only if the decision takes that copy: it is kept, all sides are, or a text by hand has one of its lines. A drop and a replacement excuse nothing. A bot's round is still taken to keep all sides of every conflict. |
| An idle watcher on twelve nodes | Its budget is 11.7. The count moved from 7.1 to 10.1 and 14.2 with changes elsewhere, and we raised the budget to 16.3 on the guess that this was the idle cluster's drift. A second reader asked for ten times the watchers. With those it is 10.7, so the budget is back. |
| The benchmark took a late decision's first conflict, without asking whether its author's edit was still held | That changed a frozen load. It now takes only a conflict that holds the edit, and otherwise asks for the outcome, as it used to. |

No fault was planted to show that the two narrower rules of the account catch what the wider ones passed.

## The changes after `7836a9cb`

| Change | As strict as before? |
|---|---|
| The account of lines has no allowance for crossed lines, and starts some lists with a lent newline | Stricter. Every pair of lines now keeps its order, and the undo of an undo must restore the digests there too. |
| Its stored stories must pass, where they had to fail | Stricter. Seed 95088 has left the file, and has a test of its own. |
| Three tests of a list's order were renamed, and expect other text | Yes. They follow the new rule that a line with no newline keeps its place, and still compare whole files. |
| The account accepts "the change is built on" another held change | No. After a stale read it asked for no cause, and after a fresh one the change could name itself. Now another conflict must hold the named change, at the cut that the decider read. |
| The test of lists on three replicas passes over a state in which an edit that stays was displaced | Stricter, as gone lines were not checked at all. But it passes over that whole state, and not only the lines of that edit. Nor does it notice a gone line that the trace lacks. |
| The random test of branches skips an edit whose diff writes an old line again | The test is new. The lines that a skipped edit would have removed could be lost unnoticed, and any number of edits could be skipped. Now they count, and at most one in 50 may be. In 1,000 histories, 6 of 30,347 were. A line that one branch removes is still excused on all, and a refused merge or decision needs no cause. |
| That of working copies on branches lets most commands be refused, and makes no plain sync or decision on main | The test is new. Its last steps must succeed, and main must then have exactly the expected lines and authors. It ignores their order. |
| A held edit may reduce 50 patches, and not 44.8 | No. That is a real cost: a name is now replayed when its file is first contested. Four budgets of allocations were lowered with it. |
| The story of a late `Void` freezes the driver after 50, 60 and 70 ms on three nodes, and keeps 50, 90 and 110 ms for four | Yes. It still requires a witness's `Void`, so it cannot pass without its scene. |
| `paused-wide-change-displaces-nothing` freezes its driver 0.6 s sooner | Yes. With the old wait it cannot set its scene, and its verdict is the same. |
| The simulator lets an entry be held by the delete of its list | No, by just the case that [the manual](../../docs/conflicts.md) names. The file must be deleted, and the entry must be a contender in that open conflict. |
| It takes no merge for a decision | Yes. That keeps two allowances from spreading to merges. |
| The history check's last repeat of an unconfirmed decision may end with its withdrawal | Yes. Every earlier repeat could, and the refusal is still recorded and judged. |
| The test of images uses a name with no track wherever it can | Nearly. It no longer pairs an image with the track of a name that was only created or kept. |
| `checks/second` lets a line with no newline stand above another | Yes. It follows the specification, and only entries, which are of format 3, lead there. |

No fault was planted for any of these.

An insertion in a list names the maker of the gap above it second in `after`, where an undo's copy names its original. They cannot be confused. No undo makes such insertions, and `lost_undo` looks only at undos.
The import looks only at edits that reduction has reported under another author, having compared their lines.

## The last changes before 0.4.0

| Change | As strict as before? |
|---|---|
| `2a7759e4`: a land that sends a held one again may remove what that removed | No, by the case that [the manual](../../docs/working-copies.md) names. It must write a line of the held land, and the excuse is spent like any other. It would also excuse a removal that was discarded, but no scene discards one. |
| `950455d0`: a kept undo that deletes a file need not leave lines there | No, by a demand that could not be met. It takes the delete from the product's listing, goes by path, and does not ask that the side is an undo. |
| The same: an order that a list had only while an edit was displaced is forgotten | No, but only in lists, and for pairs that had no order before. |
| `a063aa96`: a write may fail with the refusal of an earlier merge | Yes. That write was never sent, so the refusal says nothing of it. |
| The same: an entry may be held by a node, if its list is deleted | No, and wider than the manual's case. It does not ask that the node had the delete. An entry that is wrongly held passes at every read after a later delete, and fails only at one between the two. |
| `0574aec2` and `79be3817`: three scripts make their rivals within one second | Yes. Only the set-up changes, and it is still asserted. `deletion-survives-a-repeated-decision` still needs its two writes to take under a second, or cannot set its scene. |
| `49820e18` and `8c902dec`: three more orders that an undo may give | No. Each is an allowance with its own condition. They were only read, and their stories were not played. |
| `28f900cd`: the history check has no excuse for a held undo | Stricter |

Faults were planted only for the first. In one record, each line of the tree was taken out in turn, at each step of a land that sends a held one again. With and without the change, the account of lost lines noticed 42 of 51.
In the other nine, an edit that was held, or had just landed, asked for that line to go. So that judge lets a held edit explain a loss, and did before.
