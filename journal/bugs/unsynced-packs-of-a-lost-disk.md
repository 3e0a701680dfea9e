# A lost disk's pack that a peer had not synced yet

Area: Whole changes

Seed 5243 of the simulator's users, one of 400, ended with a claim that was both published and voided.

A witness sealed its `Publish` and pushed it to a seat with a slow disk. It then lost its own disk. A witness acts only once its store is `ready`, on the belief that it then has all that it has ever signed which could still be saved.
But a greeting listed only what its sender had synced. So the witness became ready without that pack, and refused the attempt. The other witness voided it. The slow disk then finished, and the pack was saved.
The rules for a lost disk were all about packs that had been *counted*. None was about packs that could be counted later.

A seat can have such a pack in three places:

| Where | Now |
|---|---|
| In the queue for its disk | Its greeting names the last. The writer's successor is not `ready` until it has those too. It still votes and serves. |
| Among pushes that came before their turn | They are dropped when it hears of the successor. |
| In the answer to a fetch that is on its way | Of a stream whose writer has restarted, it takes only what some holder offers now, or what is saved. |

The seed shows the first, by my reading of its faults. The other two were found by reading. With the fix alone added to the same commit, the seed keeps its promises.

To hold the greeting back until the queue is synced would have needed no new field. But one full disk would then keep every restarted seat of its group from becoming ready, even those that have the packs.
