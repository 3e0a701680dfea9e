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

## The two checks that may fail

`./test` lets the history check report `landed_edits_stay` and `decisions_split_no_change`. Neither was narrowed further, since each has a twin that must pass and takes all other cases.

- What only `landed_edits_stay` judges is an edit with a rival that was under way for 2 s or more, which is the stall of the known issue. To require that the edit comes back soon would fail by chance:
  it does not if every node of its file restarts meanwhile, and the run has such faults.
- `decisions_split_no_change` has only the splits that follow an undone decision, a taken path or a late void. `changes_land_whole` has the rest.
