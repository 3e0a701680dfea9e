# A node that was away gets its share again

Area: The feed and the layout

A tester of hot spots stalled one node in each region for 30 s. The busy file's node then had more shards than before. And a node that had been away for 10 minutes stayed `ready` with none, for good.

**Causes.** The few shards that had lost every node were dealt to three others, which in a region of four is all of them. And the layout could not tell a node that had been replaced from one that was drained.

**Fix.** Those shards go to the one idlest node, so history is read once and not three times. The layout notes which nodes are owed shards, in the way that it notes a loss, so 0.6.0 still reads it.
Such a node gets an even share once its region is calm. A rebalance or a drain ends the debt.

**Tests.** `a_node_that_was_away_for_long_gets_its_share_again_from_another_balancer` and `a_node_that_is_drained_while_it_is_away_gets_nothing_back` in `crates/node`, and the script of this name.
