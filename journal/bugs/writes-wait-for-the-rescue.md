# Writes wait for the rescue

Area: Backups

**Found by** a tester of the operator's tools. An agent that kept trying got in between the vote on a loss and the end of the rescue. It read old text and was told that its changes had landed. They then displaced older work, or stayed half in the tree.

**Cause.** The vote opened the cluster, though its views lacked acknowledged work until the command had saved that again.

**Fix.** The layout that accepts a loss also names the admin's key, and until a later layout says that the rescue has ended, nodes serve only that key: reads, which are marked incomplete, and history. There is an alarm meanwhile. Another admin takes over by running the command. `--reopen` is the way out if a rescue cannot end. A first version opened the cluster only after a final refusal, and a lost raise of the level, whose error is retryable, then kept it closed for good.

**Test.** `checks/bugs/tests/backups/writes-wait-for-the-rescue.py`.

**Cost.** Clients wait for the whole rescue, and after an interruption until it is run again. It takes a second vote. Nodes of version 0.2 ignore the mark.
