# Deciding only what was seen

## The problem

`ogv conflicts` and `ogv decide` are two processes. The second read the conflict afresh, so it dropped contenders that had arrived in between. `--at` avoided
that, but only for those who knew. The other interfaces keep what they showed, and had no such gap.

## Options

| Option | Why not |
|---|---|
| Require `--at` | Every decision by hand would need a token pasted in |
| Put the contenders into the conflict's id | The id would change as contenders arrive, and `land` and `watch` hand it out |
| Remember the cut, and decide there in silence | The command succeeds and the conflict is still open. If another decider came first, it makes a rival decision. |
| **Remember the cut, and refuse if the contenders differ** | Chosen, and the only one built |

Comparing contenders is not enough. Keeping a held edit also takes out later rewrites of its rival, and a rewrite is no contender. So `--keep` is made
against the remembered cut as well, and then meets such a rewrite in a conflict.

The memory is for one key in one working copy, since agents often share a home or a key. With no memory, a conflict of two is decided as it
stands: the id may have come from a colleague. That leaves one gap, a conflict that was closed and opened again by another pair since the user saw it elsewhere.
