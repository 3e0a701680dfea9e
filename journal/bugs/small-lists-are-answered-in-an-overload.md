# Small lists waited out an overload

Area: The feed and the layout

**Found by** a tester of [the fix for overloads](overload-outlasts-its-burst.md), which caused it. The conflicts, a checkout or the log of a tiny folder took as long as the load lasted.

**Cause.** There were two.

- Work rested while it held a turn, so the rests of all that was ahead in a queue added up.
- A fetch of old operations leased 20 MiB for its answer, and then waited for its turn. About 75 of those filled their share of the node's memory, and every long read was refused for lack of room.

Reading the code gave only the first. A cap on the rests alone changed nothing, and `work_bytes` then showed the second.

**Fix.** A fetch leases its memory once it has its turn. A log, which holds memory from its start, does not give way. A list of conflicts, or a step of a checkout, gives way for at most a second from when it joins its queue.
In the script's load, all three then took at most about 4 s.

**Test.** `checks/bugs/tests/feed/small-lists-are-answered-in-an-overload.py`.

**Cost.** Lists, checkouts and logs can take more of an overloaded node again. Searches, digests, outlines and fetches of old operations still give way without a cap.
