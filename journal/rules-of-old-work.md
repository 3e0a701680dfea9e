# The rules of old work

A branch's tree is worked out on each read, so a fix to the laying would change the trees of existing tags. Three bugs needed such a fix: a picked entry came twice, a new file
stopped between two moves, and a large land could be seen and merged in part.

| Option | Why not |
|---|---|
| Change the rule for all work | A tag names one tree for good. |
| A new format and feature level | The fix would wait for an upgrade, although reduction reads no work. |
| A label | Users see labels, and filter by them. |
| A false note in `passes` | Only an edit that gives a path may have one, and an entry does not. |

The nonce of new work starts with the number of works in its change, and a `/`. That number was needed anyway, and no nonce of 0.4.0 has it. Work without it keeps the old rules, and so their faults.
So does work with 64 labels, which has no room for a nonce.
