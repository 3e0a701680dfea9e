# Keeping a last land keeps those before a renewal

Area: Keys

Found by a tester of clients. A copy landed three times into one conflict, and its key was renewed before the third. Keeping the third dropped the
second, and gave a file that nobody had.

**Cause.** Whether two edits have one author was asked of their grants, and a renewed key has a new grant.

**Fix.** It is asked of their keys. So it is where a decision fetches a crowded conflict's text, where MCP tells its agent's lines from others', and
where a kept move spares its author's later files. Only the first has a test.

**Test.** `checks/bugs/tests/copies/keeping-a-last-land-keeps-those-before-a-renewal.sh`.

**On the way.** Rewriting the grants in what was read would have been shorter, but results name the grant.

**Cost.** A decision fetches the grants of its files' writers, once for each client.
