# A proxied cluster starts on busy cores

Area: Checks

**Found by** a fixer who ran five scripts at once on four cores. Two of them, each with nine nodes behind proxies, could not start their cluster.

**Cause.** The proxy searched every node's open files for each connection, to learn who had dialled. Once it fell behind, nodes gave up and dialled again, so it never caught up. A new change to how seats start was suspected, but the build before it failed alike.

**Fix.** One search serves all the connections that it finds, and a closed one needs none.

**Test.** Of five such clusters at once, none was ready in 40 s. Now all are, in 2 to 4 s.

**Cost.** None.
