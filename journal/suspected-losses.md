# Suspected losses

Testers and readers left these suspicions of lost work or wrong answers, with no script. This is what came of each.

## Reproduced, and fixed

| Suspicion | Page | What is left |
|---|---|---|
| An HTTP undo with `paths: []` takes back every path. | [Page](bugs/http-undo-of-no-paths-takes-nothing-back.md) | |
| `protect 'src/**'` is taken, and guards nothing. | [Page](bugs/protect-refuses-a-pattern.md) | |
| A power cut just after a land empties its files. | [Page](bugs/power-cut-after-a-land-empties-no-file.md) | |
| A directory that a test has left mounted is emptied. | [Page](bugs/test-leaves-a-linked-cache-as-it-was.md) | |
| A stalled edit, `Publish` or `Hold` displaces work for good. | [Edit](bugs/late-edit-gives-way.md), [publish](bugs/stalled-publish-gives-way.md), [hold](bugs/late-hold-spares-a-landed-edit.md) | The work is out for about a round trip. Each page has rarer cases. |
| `accept-loss` gives up sound work. | [Page](bugs/rescue-keeps-work-when-an-upgrades-grant-is-lost.md) | It still would if every node that answers had a new disk. That was not staged. |

## Tried for this page

| Suspicion | Trial | Result |
|---|---|---|
| A swallowed error of the outbox lands a change twice. | An undo with no answer, on a full disk, and its repeat | It landed once. But it was [wrongly called kept](bugs/undo-that-a-full-disk-lost-is-not-called-kept.md), which is fixed. |
| 183 edits that were reported as landed ended out of the tree, and nobody had checked how late. | Six writers appended to one file on three nodes for 75 s, through 19 pauses and kills. A reader looked every 0.1 s. | Of 910 that landed, three ended out of the tree. Each was out within 0.2 s, and in an open conflict, as [the manual allows](../docs/concepts.md#what-has-landed-stays). It was one run, and lighter than the tester's. |
| Watchers that poll with short timeouts hear nothing for minutes after a restart. | Thirty such watchers, in that same run | None waited over 2.4 s. The likely causes had been fixed: [the cost of catching up](bugs/watchers-catch-up-cheaply.md), and [an idle token](bugs/a-quiet-watch-gives-a-new-token.md). |
| A killed client or a racing submit merges half of a large land on a branch. | A submit after only the first work was posted: `branches/submit-merges-no-half-of-a-large-land.py` | Nothing was merged until the rest came. [An earlier fix](bugs/large-text-from-a-branch-has-lines.md) had closed it. |
| A held line is in no side of any conflict. | The tester's random walk of three copies, with its seed | It showed in 7 runs of 7. The line's edit was held on a branch, in a file whose directory had moved, and its conflict had no side with it. After the fixes to stale changes on branches it showed in none of 6. Which of them mended it was not traced. |
| A land takes out a line that nobody has removed. | That walk, with both of its seeds and 31 new ones | It did not show. The cause of the first sightings is unknown. |

## True, and still so

| Suspicion | Why |
|---|---|
| After an undone decision, a second keep removes the first one's line. | [Most forms are fixed](bugs/rarer-differences-after-a-detour.md). So is [the last one](bugs/undone-decision-passes-for-a-rival.md). |
| `accept-loss` gives up a revocation. | [It does](bugs/rescue-leaves-an-admin.md) if no admin would be left, and lists it. |
| A held change to 500,000 files never answers. | [One cause is fixed](bugs/long-trial-of-a-wide-change-displaces-nothing.md). The answer still takes minutes. |
| A conditional change lands though its condition has failed. | [That was narrowed](bugs/if-unchanged-sees-a-last-moment-edit.md) to an edit in its last round trip, or two seconds if a witness fails. The tree is then as if the edit had come just after. |

## Only read, and never staged

| Suspicion | What the code says |
|---|---|
| An attempt is both published and voided. | [Two](bugs/claim-is-not-published-and-voided-at-once.md) [ways](bugs/stalled-publish-meets-no-late-void.md) are closed. A witness that is removed still counts as having refused, without being asked. |
| A lone seat drops its last record. | That takes damage to this record and a loss of power. Its bytes are then [those of a torn write](pack-logs.md#damage-or-a-torn-write-with-one-seat). |
| A repeated `submit` is refused for good, and its first try is merged after all. Seen once under load, with only reviewed work merged. | The client gives up an unconfirmed merge once the branch has newer work. It then says `not_confirmed` only while its view has a pending attempt, and so may miss one that is still being saved. |
| `pick` says that an edit which has just landed "has changed no file". Seen once, beside slow disks. | It compares the cuts around one pack of the edit. If a second copy is in the earlier cut, the two are alike. Nobody has checked that this was the cause. |
