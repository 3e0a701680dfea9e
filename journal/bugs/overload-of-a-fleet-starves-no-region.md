# An overload starves no region

Area: Crashes and limits

A tester of hot spots offered three times what `fleet` could land. The region with the most clients fell to a quarter or a half of its rate, and the smallest doubled its own.

**Causes.** Every door steers by how late landings are, and a landing waits for two regions. So all measure much the same, and the one that allows least shrinks its window to nothing. That is the busiest.
Each waiting call also pinged its node three times a second, which took most from the node with the most clients.

**Fix.** A node whose line is longer than the others' [allows more lateness](../comparing-lines.md), and past 1.4 times sends clients to them. A connection is pinged only when it has been quiet, and once for all its calls.

**Tests.** `a_window_is_tight_only_while_other_regions_have_lines_as_long` in `crates/node`, `calls_that_wait_share_one_ping_and_a_connection_that_answers_gets_none` in `crates/net`, and the script of this name.
