# Rival changes that meet at a heal

## The problem

With `regional` placement, a claim's look covers only the groups in reach. So two rival changes can both be published during a cut.
At the heal one loses the contested file, and its other files stay applied. The manual said that the loser is then held whole.

One simulated run in about 3,500 ended with a change split. We first took it for a race, in which a user had decided the one file before a node voided the loser.
That guess was wrong: nothing voided the loser at all. The runs seldom publish rivals on both sides, and no directed test did.

## What was built

Each node already hears of the conflicts that open in its shards. With `regional` placement it now asks, for an edit that has lost its place to another,
whether a published claim lists it. If one does, and the edit waits in a conflict of that file alone, the node signs a `Void`.

A decision that came first would split the change again: it would copy one file's lines, and the `Void` would take the other files out.
So a client waits up to 5 s for such a conflict to close, and then says to list the conflicts again. Bots leave it alone.

| Other option | Why not |
|---|---|
| Let reduction void the loser | A file's state would depend on other files, and the rule would change |
| Let the decider void it | The change would stay split until somebody looked |
| Always refuse the decision | A node that restarts can miss the notice, and the conflict could then never be closed |

## What is left

- If each change wins one contested file, both are voided. Both are then held whole, and nothing is lost.
- A path that both sides took, and a file that one side deleted, are not mended. Decisions and undos open those conflicts on purpose,
  and a node cannot tell the two causes apart from the conflict alone.
- If the file's node misses the notice in every region, the change stays split, and its edit is named in that file's conflict.
- Each edit that loses its place costs its node one more look-up in each region. That has not been measured at load.
