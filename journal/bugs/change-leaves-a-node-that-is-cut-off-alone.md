# A change leaves a node that is cut off alone

Area: Whole changes

**Found by** a tester of the core. One node of nine was cut off from the others. A third of the changes failed again and again with "the home region is out of reach".

**Cause.** The client took one node's answer for its region's.

**Fix.** It asks a neighbour of that node before it believes it. It does not ask another region, which would take its work to the other side of a partition.

**Test.** `checks/bugs/tests/whole/change-leaves-a-node-that-is-cut-off-alone.py`.

**Cost.** One more call for each refusal in a cut-off region.
