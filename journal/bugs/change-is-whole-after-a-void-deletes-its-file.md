# A change is whole after a void deletes its file

Area: Whole changes

**Found by** the simulator. A decision brought a file back in a `regional` cut, and was voided at the heal. A change to that file was published in the same moment, and stayed split.

**Cause.** A node spares a change whose file was out of the tree as it was published, since a decision may mean that. It allowed for [a path that a `Void` had just taken](change-is-whole-after-a-void-takes-its-path.md), and not for a delete.

**Fix.** It also voids the change if the file was in the tree at the cut that the change was tried on.

**Test.** The simulator's check Whole, which met it once. No story stages it.

**Cost.** One more read by the node.
