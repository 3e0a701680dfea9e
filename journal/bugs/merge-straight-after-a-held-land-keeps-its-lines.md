# `sync --merge` straight after a held land replaced its files

Area: Working copies

**Found by** a tester of the operator's tools, with round trips of 500 ms. There were no markers and no hint.

**Cause.** The change was pending again for a moment, presumably by the attempt of a hedged copy of the call. `held_edits` skipped pending changes.

**Fix.** It takes them as held. If the attempt lands the change after all, that is the same as a decision that keeps recalled edits, which a copy handles. Waiting for the attempt was rejected, as it would have a sync depend on another node.

**Test.** `checks/bugs/tests/copies/merge-straight-after-a-held-land-keeps-its-lines.py`

**Cost.** None.
