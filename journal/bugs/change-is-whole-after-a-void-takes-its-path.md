# A change is whole after a void takes its path

Area: Whole changes

**Found by** the simulator, with `regional` placement. After a heal, a `Void` brought a file back to its path, between the trial and the `Publish` of a change that made a file there. That change stayed split.

**Cause.** The file had no path even at its own `Publish`, so a node took it for a decision that had named a taken path on purpose.

**Fix.** A node also asks whether the other file had that name in the cut that the claim was tried on.

**Test.** The simulator's check of Whole found it. The cause is inferred from that run's operations, and no story shows it by itself.

**Cost.** One more read for such a conflict at a heal.
