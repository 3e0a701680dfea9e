# Python watchers keep up on a hot file

Area: Watches and history

Found by a tester of the system's limits. With 300 Python agents that watch one busy file, replays took over 80% of the calls' time, and most held edits were not told within 10 s.

**Cause.** Every wake of a watch in Python, MCP, HTTP or the command line replayed the author's files, as only that gave an exact token. The benchmark used another call.

**Fix.** [One call for all](../no-watch-replays.md), from the mailbox. Its token names the notices that were told beyond its cut.

**Test.** `checks/bugs/tests/watches/python-watchers-keep-up-on-a-hot-file.py`, and `crates/sim/src/stories/watches.rs`.

**Cost.** The token is about twice as long. News that can wait comes up to 400 ms later.
