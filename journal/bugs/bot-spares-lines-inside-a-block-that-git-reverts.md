# Git's revert spares what others wrote inside its block

Area: Git

Found by a tester of the last fixes. Git reverted a block that a decision had kept, and a bot that keeps every block removed what Ada had written
inside it.

**Cause.** [An earlier fix](revert-of-a-kept-block-is-held.md) took lines that stood in place of one of Git's for part of the revert. That edit has no
rival in the tree, so any bot takes it.

**Fix.** The held edit removes only Git's own lines.

**Test.** `checks/bugs/tests/git/bot-spares-lines-inside-a-block-that-git-reverts.sh`.

**On the way.** The earlier fix reasoned that a decider would see those lines, and forgot the bots.

**Cost.** None.
