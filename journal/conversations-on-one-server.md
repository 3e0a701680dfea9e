# Several conversations on one MCP server

**The problem.** The server remembered one state for each file: what it had last shown. Hosts give one server to many
subagents, and the protocol does not say which is calling. One conversation read a file, someone edited it, a second conversation
read it, and the first wrote it whole. The server took the write for a deliberate removal of that edit, and answered "Landed".

**Options.**

| Option | Why not |
|---|---|
| Require a handle on every change | It breaks every program that follows the released tools, also where nothing is at risk. |
| Always merge against the oldest state shown | One conversation that reads again and then changes the new line would get a conflict with an edit that it has seen. Own edits would conflict with each other too. |
| A handle that is a token, with no state in the process | It cannot say which pages of a long file were shown, or that someone else's change was fetched and not shown. |
| A handle that is a hash of the text | It goes stale with the holder's own edit. Models send several edits at once with the handle of one read, and the second would be refused or contend with the first. |
| **A handle for each read, which follows its holder's own changes** | Chosen. |

Each read without a handle forks the newest state, and the older ones stay as states that somebody may still hold. A change uses up
the state that it was made against. A change with no handle is made against the newest, and checked against the others.

**What counts as undoing.** The first rule tried on paper was "it touches anything that differs from an older state". That refuses the commonest
sequence of all: read twice, write, and write again over one's own lines. The rule is now two narrower ones. A whole write or a delete is refused if it
removes another author's line that an older state lacks, or if it puts a stretch back exactly as an older state had it. A replacement needs no check,
because it quotes all that it removes.

**What is left.** Two conversations with one key, neither giving a handle, can still write different text over the same lines, one after the
other. Nothing tells that from one conversation changing its mind. Both versions are in the history, under the same author.

**Conflicts** have the same flaw, so they have a handle too. There it is a hash of the contenders and later rewrites, since a decision uses the state up.

**Cancellation.** A call is split at the moment of sending. Before it, the host's cancellation stops the call. After it, the change is finished and
remembered under a hash of its arguments, without the message, so a repeat gets its outcome. A cancellation can cross the answer on the wire, so
the last 16 answered calls are kept as well. Refusing every next write, as after `not_confirmed`, would let another conversation use up the warning.
