# The undo of an undo is exact

Area: Undo

Found by the account of lines. Undoing a merge by hand, and then that undo, left a line that the merge had removed.

**Cause.** The count of votes went back to the targets of every later undo, even one that is being taken back. It then judged old decisions again, and could
differ from what they did. Here it gave a held undo a vote for a line that the merge had left out.

**Fix.** The count stops at the first edit that is void now and was not then, and takes the file as it was there. A held edit has a vote for a missing line only
if a later one struck that out.

**Test.** Seed 203 of the account, as it was before it had repeated lines.

**Cost.** None.
