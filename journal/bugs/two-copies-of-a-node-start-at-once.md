# Two copies of a node start at once

Area: The feed and the layout

**Found by** a run of the command line's tests, in which `a_branch_of_release_0_4_can_be_merged_and_its_rule_binds` got no node. Eight copies that were started together repeated it 3 times in 112.

**Cause.** A node's directory in shared memory is named by its cluster and number. A copy with other data removes it at its start. If the first has not yet opened its tally there, that one exits with an error.
Two tests serve copies of each of two stored repositories.

**Not fixed.** To go on without a tally that cannot be opened is unsafe in general, as an old one could then pass for current at the next start. A copy should leave alone a directory that another has locked.
Those tests are about stored data, so they now start their nodes in turn. Their assertions are the same.

**Test.** None.
