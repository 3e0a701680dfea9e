# Small lists wait out an overload

Area: The feed and the layout

**Found by** a tester of [the fix for overloads](overload-outlasts-its-burst.md), which caused it. This is still open. That fix stays, as a collapse that outlasts its cause is worse.

**Cause,** as read from the code. `giving_way` rests with no cap, while its caller holds a turn.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/feed/small-lists-are-answered-in-an-overload.py`. It depends on the machine's speed.
