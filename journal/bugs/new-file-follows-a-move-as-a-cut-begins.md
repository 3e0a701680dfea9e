# A new file follows a move as a cut begins

Area: Whole changes

**Found by** a tester who checked a record of requests. With `global` placement, a new file landed just as its region was cut off and its directory moved. It stayed behind.

**Cause.** Its author [looks for moves](a-new-file-follows-a-landing-move.md) afterwards, and gave up after 2 s. A node takes 5 s to give up on a group, and a client about 4 s to get past two nodes at home.

**Fix.** With `global` placement the look has 8 s, or the client's timeout if that is less. A client that can reach no other region, in a cut that outlasts its timeout, still leaves the file.

**Test.** `a_new_file_that_lands_as_a_global_cut_begins_follows_its_directory`, in the simulator's `stories/splits.rs`. A first scene with 160 pairs at staggered times never met the race, and neither did regions of one node.

**Cost.** In the first 5 s after a group is lost, the result of a new file in a directory takes up to 5 s, and not 2. The file is saved as soon as before.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
