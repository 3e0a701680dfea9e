# One broken link stops no search

Area: The feed and the layout

**Found by** a tester of the fixes to the feed. With only the link between two nodes down, one of them failed every search, log and list of conflicts over HTTP.

**Cause.** [A fix](shards-move-when-all-their-nodes-are-down.md) had stopped passing on such calls, and took a broken link for a dead node.

**Fix.** The call is passed to one other node, and no further. The script still failed once after that: a call about one shard, which a log also makes, went only to that shard's nodes. It now goes through a neighbour if none of them is reached.

**Test.** `checks/bugs/tests/feed/one-broken-link-stops-no-search.py`.

**Cost.** One more call for each that fails while a shard has no node.
