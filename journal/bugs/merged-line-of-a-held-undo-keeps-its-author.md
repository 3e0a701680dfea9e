# A line that is merged from a held delete's change keeps its author

Area: Undo

**Found by** the account of lines, with seed 5097. A held undo would have put lines back and deleted their file. Merging it by hand credited such a line to the decider.

**Cause.** For a file that a held change deletes, the merged text was compared with the tree alone.

**Fix.** It is compared with the conflict's sides too, as in any other merge by hand.

**Test.** `checks/bugs/tests/undo/merged-line-of-a-held-undo-keeps-its-author.py`.

**Cost.** None.
