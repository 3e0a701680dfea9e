# A look at one directory shows no move of another

Area: Clients

**Found by** a tester of the clients. An agent read `lib/a`, `lib` was moved, and the agent listed `docs`. Its edit then went to `pkg/a`, and its new file stayed alone in `lib`. Over HTTP, a later `at` in a draft's first entry did the same. 0.2.0 does both.

**Cause.** One cut stood for what the author knew of every directory: that of the last `list` or directory move over MCP, and of the first entry over HTTP. A change that moved any directory ignored even that.

**Fix.** A plan asks for a cut for each directory. MCP gives that of the last look which could show its move, and HTTP that of the nearest file in the draft.
The oldest cut for all paths was rejected: it would send a file after a move that its author has seen.

**Test.** [`unrelated-look-leaves-no-new-file-behind.py`](../../checks/bugs/tests/clients/unrelated-look-leaves-no-new-file-behind.py).

**Cost.** One query for each distinct cut among a change's new paths. An agent that means to fill a vacated directory must list it or its parent first, or is told that the file has followed.
Python is unchanged: it takes the oldest read among a change's edits, and the client's own cut for a lone `create` or a change that moves a directory.
So a lone `create` still stays behind after an unrelated read, as [`lone-create-follows-a-move-after-an-unrelated-read.py`](../../checks/bugs/tests/clients/lone-create-follows-a-move-after-an-unrelated-read.py) shows.

**A second fix.** At first a plain list counted only for its own entries. A tester of the fix listed the root, which showed the move, and a new file two levels down was still sent after it. A list of any directory above now counts, so one that is too far up to show a move lets the file stay, as in 0.2.0. The test is [`listing-the-root-shows-a-move-further-down.py`](../../checks/bugs/tests/clients/listing-the-root-shows-a-move-further-down.py).

**Still open.** A tester of the second fix showed what that costs, and that a land in which a file followed a move now counts as such a look too. The release before this one leaves those files behind as well. Keeping a land's looks shallow was not tried. [`new-file-follows-a-move-that-no-list-has-shown.py`](../../checks/bugs/tests/clients/new-file-follows-a-move-that-no-list-has-shown.py) shows it.
