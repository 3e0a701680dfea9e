# Clients without retries wait their turn

Area: Watches and history

**Found by** the work on a cluster that stayed slow after a burst. Long after it, three nodes were turning away 15,000 to 20,000 calls a second, while about 80 changes landed.

**Cause.** An overloaded node lets a call in once it has waited long enough. A client without retries gave `overloaded` at once, so a caller who asked again began from
nothing, never got in, and never slowed down. The benchmark's probes do that, hundreds at a time, every 25 ms. Answering them kept the nodes overloaded.

**Fix.** Such a client waits out the admission delay like any other. The benchmark is unchanged.

**Test.** `a_client_without_retries_gets_its_turn_at_an_overloaded_node`, in `client/tests/client/failover.rs`. The whole case is
`checks/bugs/tests/watches/cluster-returns-to-its-pace-after-a-burst.py`, which is still expected to fail.

**Still open.** In two runs after the fix, the last five seconds had 5,700 and 1,100 such refusals a second. Neither cluster had recovered. But other work took so much of
their cores that they had an admission delay before the burst, so the runs do not show whether a quiet one would. These are the next suspects:

- A claim is renewed every 0.7 s even while it still waits to get in. Each such renewal is looked up and refused. With a delay of over 4.3 s none gets in at all, so leases lapse.
- A watcher's catch-up goes through every file that has been contested since its cut, before it takes its turn. That was 17% of the nodes' time, and is also the suspect
  for [Python's watchers](python-watchers-catch-up-cheaply.md).

**Cost.** Such a call can take up to 10 s where it failed at once.
