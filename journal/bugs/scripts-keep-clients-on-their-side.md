# The scripts keep clients on their own side of a cut

Area: Checks

**Found by** CI. `two-own-drops-leave-a-side.py` failed its set-up once: an edit was held in a region that should never have heard of its rival. It did so again in a full run on a busy machine.

**Causes.** Both were in the script, and each gave that very failure when it was staged.

- It paused the nodes, changed the cuts and woke them. But a node takes up new cuts only after it wakes, each in its own time, and a link is closed only by the node that dialled it.
  So for a moment work could pass from west through east to north. With north's reading of the cuts delayed by 300 ms, 4 of 4 runs failed.
- `ogv cluster cut` parts only the nodes. A client that finds its node silent for 50 ms asks another region, as it should. With north paused for 300 ms, 1 of 4 runs failed.
  The waits of 5.5 s after a cut, in many scripts, made that rarer and could not rule it out.

**Fix.** The script closes every link before it opens any. `confine()` in `helpers/lab.py` gives the nodes a network of their own, so that a client reaches only the node in its URL.
23 scripts use it, and wait for `until_apart` and `until_healed`. With random pauses of up to 300 ms in their processes, 4 of 46 runs failed before, and none of 46 after.

Of those 23, 20 fail on 0.2.0, and two passed on it before too. `change-is-whole-after-a-missed-notice.py` has three nodes in a region, and 0.2.0 cannot serve a client through one of them alone, so it no longer sets its scene there.

## Other scenes that rested on timing

| Script | It needed | Now |
|---|---|---|
| `landed-change-waits-for-its-rescue` | Three calls within 300 ms, and a client that stayed with a slow node | The claim's answer waits until they are done, and other nodes are out of reach |
| `restore-and-import-keep-a-landing-change` | A token from 330 ms into a change | The token is taken while the claim's answer waits |
| `slow-claim-waits-for-a-younger-rival` | Its one round to take under 950 ms. It caught 0.2.0 in 3 of 8 runs. | It judges every round, and plays until eight were that quick. It caught 0.2.0 in 4 of 4. |
| `if-unchanged-sees-a-last-moment-edit` | To win a race in one of five rounds | It goes on until it has |
| Seven scripts of keys | Their set-up to end before a key of 4 to 6 s did | The key lasts 15 s |
| `late-edit-of-a-list-gives-way`, `paused-wide-change-displaces-nothing`, `unconfirmed-edit-displaces-nothing` | A post or a pause within a moment | They set the scene again if that was missed |
| `writes-stop-when-every-copy-is-damaged` | Its nodes to be `ready` before they found the damage. With pauses, 10 of 14 runs failed. | It also takes `recovering`, and 5 of 5 passed |
| Those that damage a pack | A view's commit within 11 or 12 s, where it is due in 10. Three of ten failed with no commit. | They also wait for the commit's file |
| Those that use `ogv serve` | It to listen within 500 ms | They wait for its port |

Three more failures were faults of the product: [a long read](long-chain-is-no-quick-read.md), [a wait that began anew](busy-node-waits-once-in-a-cut.md), and a saved change that was refused as expired just after a heal.

**Wrong guess.** Sixteen copies on four cores all passed that line, so load alone was a poor way to find it. Pausing one process at a time was a better one.

**Cost.** None to the product. The scripts need `nsenter`, which comes with `unshare`.

**A later cause.** `two-own-drops-leave-a-side.py` failed its set-up again, when a second ended between two rival edits. Ranking goes by whole seconds, so the other edit won.
Making every write wait for a new second showed that each time. Of about 70 scripts with rivals that may not see each other, two more failed so: `watch-tells-of-displaced-and-dropped.py` and `deletion-survives-a-repeated-decision.py`.
Two now sign their rivals with `in_one_second`, and the last starts its pair as a second begins. Their verdicts are unchanged.
