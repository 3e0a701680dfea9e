# A chain that two decisions dropped is held again whole

Area: Undo

Found by a tester of the fixes to working copies and Git. Three held changes, each built on the last, were dropped by two decisions, and both were
undone. The third came back malformed, without its line.

**Cause.** [Linking copies](undone-drop-keeps-a-chain.md) brought this in. The third change spent gaps of the first one's copy and of the second one's
original, which do not join.

**Fix.** A copy is linked only if it builds on one other copy, and otherwise only on what that builds on. Any other keeps its original's gaps, and is
held as a rival.

**Test.** `checks/bugs/tests/undo/chain-across-two-drops-is-held-again.py`.

**On the way.** The first version linked every span that it could.

**Cost.** None.
