# Second copies have one budget

Area: Crashes and limits

A reviewer of the design found that a slow cluster was sent most of its work twice. A client's call went to a second node free of charge after 2.2 s, and a refusal was charged only if its node had said that it was overloaded.
Nodes had no budget at all for passing calls on, for the parts of a long read, for fetching packs, or for giving a write to a second hub.

**Fix.** All of those now draw on `CopyBudget`, of one copy for 20 calls. Hedges that would only be quicker may take half of it. A node that is dead, silent or catching up is left free of charge.

**Tests.** `calls_that_a_node_is_long_late_with_are_not_all_sent_twice` and `calls_that_every_node_refuses_are_soon_sent_seldom_whatever_the_reason` in `crates/client/tests`.

**Cost.** With the budget spent, a call waits for a slow node although another might be quick. After a long outage, a process with hundreds of waiting calls may take 3 s to try again, where it took 0.6.
