# A time names no later work

Area: Watches and history

Found by a tester of history. Once an older signed edit was saved late, `--at TIME` showed work from after that time.

**Cause.** The late edit's pack rests on all that was saved before it.

**Fix.** The client finds the first work that is over a second later, and leaves out each pack that rests on it.

**Test.** `checks/bugs/tests/watches/at-a-time-shows-no-later-work.py`.

**Cost.** Up to about 20 more small calls, and more if some operations were late. Not measured.
