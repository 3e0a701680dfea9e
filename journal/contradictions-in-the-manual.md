# Where the manual contradicted itself

A reader found 19 places in 0.4.0's documents. Each was settled by reading, except the first, which was run.

| Subject | Which was right |
|---|---|
| A decision never doubles a line | The promise. Both cases got scripts, and [a third was found](bugs/a-line-that-is-moved-twice-is-doubled.md). |
| A Git import displaces nothing | The promise. `imported-delete-splits-no-change-for-a-moment.py` shows what is left. |
| What has landed stays | The promise left out `regional` partitions, and a stalled edit's moment. That one stays for good after a second fault is a bug, with no script yet. |
| The pace after a fault, and under overload | The measurements. They are known issues, and 0.4.0's changelog says too much. |
| Protected paths bind an admin | An admin can end any rule, and `--override-rules` does no more. The page on branches now names it. |
| A token stays good. A destroyed region loses nothing. | Only while each group keeps most of its disks. "What is not promised" now names the clusters where one region has most of a group. |
| Writes with a region or a minority down (two places) | The general sentences were about clusters that began with three regions, and now say so. |
| A failed condition leaves no conflict | Not if it was to replace a held land, whose work must stay somewhere |
| A decision that no longer fits saves nothing | Not if it was sent twice, as its first copy may be saved |
| An entry is held only by a delete | The rule also holds one that races with a blob. |
| A mirror's blame | It agrees while the mirror keeps up. Rushes have scripts. |
| The order of the log, what a list of conflicts may lack, HTTP programs after an upgrade, which sizes have held, and the number of hubs | The code or the table. The words were wrong. |

`docs/promises.md` had verdicts that were written by hand, and they had gone stale both ways. It now calls no promise held, and `checks.indexes` makes its table of open bugs from the scripts' marks.
That goes by areas, and so names too many. A mark for each promise would be exact, but every new script would need one.
