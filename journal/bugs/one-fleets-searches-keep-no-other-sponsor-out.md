# One fleet's searches keep no other sponsor out

Area: Crashes and limits

**Found by** a tester of limits. While one person's 300 agents searched, another's `log` took 10 to 25 s or was refused, and no metric showed a queue.

**Cause.** Sponsors took turns only at the door, which long reads pass freely. Behind it, memory and turns went first come, first served.

**Fix.** [One budget](../one-budget-for-the-past.md) shares out both, by sponsor and then by key, also for the parts that other nodes answer.

**Test.** `checks/bugs/tests/limits/one-fleets-searches-keep-no-other-sponsor-out.py`, and those in `crates/node/src/scheduler/fair.rs` and `budget.rs`.

**Cost.** A long read has its sponsor looked up, and its calls between nodes have nine more bytes.
