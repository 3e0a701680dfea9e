# Pages of paths go on after any name

Area: Clients

Found by a tester of agents' connectors. After a name with a combining mark, the cursor gave the first page again.

**Cause.** It was printed with Rust's escapes, which nothing decoded.

**Fix.** It is printed as it is, with `%` escapes for the few bytes that need them, which are decoded.

**Test.** `checks/bugs/tests/clients/mcp-list-pages-advance.py`.

**Cost.** None.
