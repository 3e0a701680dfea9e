# Watchers catch up without bringing the cluster down

Area: Watches and history

Found by a tester of overload. After a restart and then a freeze, the cluster stayed slow for as long as the load lasted.

**Cause.** Watchers failed over to a restarted node, which had no older notices. Each then listed its conflicts at the cut where its watch had begun,
on every node, which rewound everyone's contested files, held the memory that decisions need, and was retried every 0.4 s for ever.

**Fix.** A watcher makes up for a gap from its last cursor, for those shards only, with [a query](sync-after-many-rewrites.md) that looks only at its
own files. That takes turns on a quarter of the cores, at low priority and with no lease of memory. A client with no timeout backs off up to 10 s.
Long after the faults, the p99 was 0.37 s, against 12.6 s before this fix, and the nodes used no more CPU than before the faults. It was measured with
six nodes and 600 changes a second, once each, on a machine that was busy with other work.

**Test.** `checks/bugs/tests/watches/cluster-recovers-from-restart-and-freeze.py`.

**On the way.** Two runs at the test's own 1,540 a second said nothing: the busy machine hardly held that rate before the faults. Another at 600
failed while the machine's load doubled, so the later runs also sampled the nodes' CPU.

**Cost.** A watcher hears later while its node is busy. The parts of the fix were not measured one by one.
