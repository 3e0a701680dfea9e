# A forwarded change was refused, and saved

Area: Whole changes

**Found by** a tester who checked a record against the promises, twice, with `regional` placement. `land` said that the home was out of reach, which means that nothing is saved. Yet the change turned up.

**Cause.** A node that cannot take a write passes it to several others in turn, without waiting for a silent one. One of those took it to the home, while another answered `NoHome`, and that went to the client.
We found this by reading, and reproduced it in the simulator. The tester's records do not show whether their two cases went this way.

**Fix.** A forwarded `NoHome` becomes an error that may be retried, so the client counts that copy and keeps its change.

**Test.** `a_change_that_was_passed_to_several_nodes_is_not_refused_on_the_word_of_one` among the simulator's stories.

**Cost.** In a cut-off region, a change that meets a node which is starting or behind is not confirmed until the heal, where it used to be refused.

## The same with "too far behind"

**Found by** reading that fix, and then shown in the simulator. A client takes this answer to mean that its copy is not saved. A forwarding node gave it although another had the copy, and only the answer was lost.
If a later copy found no home, the change was refused, though it had landed.

**Fix.** The node gives that answer only if each node that it sent a copy to gave it too. A call that got no connection has sent nothing.
To doubt every forward would be simpler, but a node that is behind and cut off would again keep a change from [being refused](change-with-no-home-is-refused-whoever-is-asked.md).

**Test.** `a_node_that_is_behind_calls_no_change_unsaved_that_it_has_passed_on`.

**Cost.** A change that such a node passes on just as a cut begins is not confirmed until the heal.
