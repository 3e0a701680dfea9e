# A level that a client was told of is admitted

Area: The feed and the layout

**Found by** the simulator. A client that had been told of a new level was refused for good.

**Cause.** A view has an operation once it is saved, which can be before it is acknowledged. So a complete `latest` at another node could lack the raise.

**Fix.** The refusal is final only if every seat is ready and below that level.

**Test.** `checks/bugs/tests/feed/told-level-is-admitted.sh`.

The seed no longer fails, but any change to the nodes' messages would have that effect, so it is weak evidence.

**Cost.** One call to each seat, for an operation above the node's level.
