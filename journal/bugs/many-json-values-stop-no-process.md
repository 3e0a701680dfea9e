# Many JSON values stop no process

Area: Crashes and limits

Found by a tester of guards. A call with an array of 7 million zeros aborted `ogv mcp` under a cap of 1 GiB. An HTTP draft could bring a node the same.

**Cause.** Messages were bounded by their bytes. A value of two bytes takes 32 or more once it is parsed, and it was parsed several times.

**Fix.** Values are counted first. An MCP message may have 100,000, and an HTTP body a million. The room for bodies follows the node's budget, and a draft counts the lines that it must compare.

**Test.** [`many-json-values-stop-no-process.py`](../../checks/bugs/tests/limits/many-json-values-stop-no-process.py).

**Cost.** One more pass over each MCP message, and over each body of more than 64 KiB.
