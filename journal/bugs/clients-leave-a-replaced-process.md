# Clients leave a process that has been replaced

Area: Clients

**Found by** the simulator, with seed 73010171. Both nodes of a cluster were paused and replaced, and both old processes woke. The cluster was then ready, and no client could write to it again.

**Cause.** A replaced process is fenced, and refuses every write. But it answers, so a client that was connected to it never dialled the address again.
With one such node, clients went to another, which hid this.

**Fix.** Once it has been fenced for 4 s, the process hangs up on each connection that is older than that, at its next call. It keeps newer ones, so whoever still reaches it can read its alarm.
A client could instead dial again after each `unavailable`. That was not built, as every start of a node would then cost a handshake for each retry.

**Test.** `clients_leave_a_process_that_has_been_replaced`, in `crates/sim/tests`.

**Cost.** One read of a flag for each call.
