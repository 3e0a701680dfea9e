# A forwarded change was refused, and saved

Area: Whole changes

**Found by** a tester who checked a record against the promises, twice, with `regional` placement. `land` said that the home was out of reach, which means that nothing is saved. Yet the change turned up.

**Cause.** A node that cannot take a write passes it to several others in turn, without waiting for a silent one. One of those took it to the home, while another answered `NoHome`, and that went to the client.
We found this by reading, and reproduced it in the simulator. The tester's records do not show whether their two cases went this way.

**Fix.** A forwarded `NoHome` becomes an error that may be retried, so the client counts that copy and keeps its change.

**Test.** `a_change_that_was_passed_to_several_nodes_is_not_refused_on_the_word_of_one` among the simulator's stories.

**Cost.** In a cut-off region, a change that meets a node which is starting or behind is not confirmed until the heal, where it used to be refused.

**What is left.** By reading, a client also takes "too far behind" to mean that nothing is saved. A forwarding node can give that answer though another node died with a copy in hand.
