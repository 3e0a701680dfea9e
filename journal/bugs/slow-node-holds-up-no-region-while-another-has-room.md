# A slow node holds up no region while another has room

Area: The feed and the layout

A tester of hot spots stopped one node for three quarters of its time. Its region landed 10 to 24% of its load, behind a line of 10 s, while another region had no line.

**Causes.** There were two.
A node showed no pressure while most nodes abroad had a window or were 70% busy, however short their lines were. Its own first guests were enough for that.
And a read by a path whose shard the client did not know never left its region. With one node in a region that is every file's first read, so even at full pressure the line stayed.

**Fix.** A node [compares its wait with theirs](../comparing-lines.md), and such reads travel like any other.

**Tests.** `clients_leave_a_long_line_for_nodes_that_are_overloaded_too_but_have_short_ones` in the simulator, `a_read_with_no_known_shard_leaves_too` in `crates/client/tests`, and the script of this name.

**Cost.** An edit that is made in another region is a round trip staler.
