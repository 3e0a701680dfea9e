# An upgrade voids no old change

Area: Whole changes

**Found by** a tester of the core. Version 0.2 left a change split if it lost a path at a heal. After an upgrade the nodes voided it, and then all that had been built on it, so the tree went back.

**Cause.** The sweep at a node's start took every split for news.

**Fix.** A node notes the cut at which it first serves, in its file `first-cut`, and spares a claim whose conflict was open there. It also spares each restored or imported claim, where it used to ask only whether the file had changed since.
To spare whatever has been built on would leave new splits for good, as agents build on them within a second of the heal.

**Test.** `a_change_that_was_split_before_the_nodes_first_cut_is_left_alone`, among the simulator's stories. The tester's script needs a build of 0.2, and was run by hand.

**Cost.** One small file. A node on an empty disk leaves the splits that it finds to the other nodes of those files.
