# The first run of 0.6 on separate machines

## The question

Does the cost of an operation hold on separate machines, now that files which are born together share a node, and does the door keep such a cluster from tipping when a node freezes?
One machine cannot say: its nodes share caches and a loopback, and its 32 cores are full at half of the brief's rate. Twelve nodes of four cores are the smallest cluster with several nodes in each region that can be compared with [0.4's 48 cores](first-run-on-separate-machines.md).
