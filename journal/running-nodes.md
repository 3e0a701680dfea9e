# Nodes as processes

## What lives where

A lost disk must come back as the same seat, so a node's name, certificate and layout are in a folder beside its data,
not in it. The node copies each new layout out to that folder. Otherwise a machine that lost its disk after its peers had
moved would know only their old addresses. `serve`, `cluster up` and `cluster plan` all make the same directory, and
differ only in who starts the processes.

There is no orderly shutdown. SIGTERM exits at once, so the path that a crash needs is the one that every restart tests.

## Knowing which processes are ours

A file with a process id goes stale, and signalling a stale id hits a stranger. A local node holds a POSIX lock instead,
and `F_GETLK` asks the kernel who has it. A killed process keeps its lock until its last thread ends, so `kill -9` followed
at once by `cluster up` could count it as running; `up` also looks for a pending SIGKILL in `/proc`. Ports come from
below the range of outgoing connections, so that a peer's retries cannot take a stopped node's port. Probing a port and letting
go of it was not enough: of 22 clusters started ten or twelve at a time, four lost a port before their node listened. The
prober now keeps the port bound, without listening, until it exits.

## A token from both sides of a cut

With regional placement and a region cut off, a writer in a test once stopped for good, in one of four runs on a loaded
machine. In a local cut, clients still reach every node. The suspected order was that a slow read was hedged to another
region and brought back that side's token, and the next write was acknowledged at home with the two tokens joined. No
region could serve that until the heal. A test that takes those steps on purpose failed in the same way.

Confining the test's clients would have hidden it, and a partial partition does the same to real ones. Hedging later
across regions would have cost the short stall when a node freezes. Instead, with regional placement a node admits a write
only once its view has the caller's token, so a write follows its reads to the other side. With global placement only one
side acknowledges, and nothing waits.

That was not all: the same test stalled twice more on starved cores. Printing each view's cut showed one node of the
cut-off region a pack ahead of the other two, in a stream from outside. Its feed had gone around a slow local copy just
before the cut. Its tokens and new packs then rested on a pack that its neighbours could not get. With regional placement a
view now waits 2 s, not 250 ms, before it goes around its region's copy of another region's group. 17 runs on one core each
then passed. A copy that is down or 2 s late at the instant of a cut can still stall its region's writers until the heal;
closing that needs the view to fetch through the local copy.

## Faults found while specifying the formats

- ZIP 215 accepts keys of small order, such as 64 zeros, and anyone can sign under one. Admission now refuses to grant them.
- Adding one node made a replica group of one seat, which acknowledged on one copy. Added nodes now get seats only in
  groups as large and as spread out as the first.
- An empty hunk is 2 bytes encoded and 48 in memory, and decoding made three copies. An operation now has at most 2²⁰ items,
  checked after the first copy. That first copy can still be some 35 times the operation's size.

The golden values in `docs/formats.md` came from a Python script that follows the page's text, and the Rust code matched
them at the first run.
