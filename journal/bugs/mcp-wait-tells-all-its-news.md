# MCP's answers leave out no news, and name what is wrong

Area: Clients

**Found by** a tester of clients. `wait` dropped all news past 4 KB. `2.0` was refused for an integer, with no name. A rename of `id` called `width` a missed place.

**Cause.** The cursor moved past what was not shown. The library's parser keeps no path. The search for missed places ignored `word`.

**Fix.** The rest of the news is kept for the next call. Arguments are read with `serde_path_to_error`. The search takes whole words.

**Test.** `checks/bugs/tests/clients/mcp-wait-tells-all-its-news.py`, `checks/bugs/tests/clients/mcp-takes-or-names-a-mistyped-argument.py`, `checks/bugs/tests/clients/mcp-word-rename-names-no-longer-word.py`.
