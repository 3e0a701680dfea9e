# Keeping all doubles no line that was landed again

Area: Decisions

Found by a tester who ran the main job under faults. 4 of 4,148 lines were in the tree twice. That record is gone, so this is one way to get such
lines, and may not be the only one.

**Cause.** A working copy that lands held work again writes new lines, and withdraws the old ones. A decision that was signed before the withdrawal,
or an undo of it, offers the old ones beside the new, and keeping all goes by who wrote a line.

**Fix.** A block that comes back from a settled edit is left out if all of it stands in that place, as later lines of the same author. Blocks of open
edits are never compared, so two equal entries stay two.

**Test.** `checks/bugs/tests/decisions/keeping-all-doubles-no-line-that-was-landed-again.py`.

**On the way.** Crediting the new lines to the held edit would give them one identity, but a credit lends depth, with which a second land could
displace its rival. Comparing line by line would take a `}` out of a different block. So a block that its author changed before landing it again is
still kept whole, beside the new one, as the conflict shows it.

**Cost.** None: it is the client's planning.
