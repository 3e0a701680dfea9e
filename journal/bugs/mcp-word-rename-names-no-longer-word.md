# MCP's rename of a word names no longer word as missed

Area: Clients

**Found by** a tester of clients. It reported a place that it had rightly left.

**Cause.** Missed places were sought as plain text.

**Fix.** They are sought as words.

**Test.** `checks/bugs/tests/clients/mcp-word-rename-names-no-longer-word.py`.

**Cost.** None that was measured.
