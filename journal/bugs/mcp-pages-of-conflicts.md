# Pages of conflicts skip none that are open

Area: Clients

Found by a tester of agents' connectors. After deciding the first page, `page=2` had no more.

**Cause.** A page was a position in a new list.

**Fix.** A list goes on `after` an id.

**Test.** `checks/bugs/tests/clients/mcp-conflict-pages-skip-none.py`.

**Cost.** `page` without `id` is refused, and the last line of a list names `after`.
