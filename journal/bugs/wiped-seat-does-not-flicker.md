# A wiped seat does not flicker

Area: The feed and the layout

**Found by** the project's CI, on a busy machine. A seat that was [copying its packs back](wiped-seats-are-not-ready-while-they-copy.md) showed `ready` for a moment.

**Cause.** It counted only copies that had answered in the last 1.2 s, and forgot what they held when a session ended.

**Fix.** What a copy had at its greeting counts until that copy has been silent for 30 s.

**Test.** `checks/bugs/tests/feed/wiped-seats-are-not-ready-while-they-copy.py`. It showed this only under load.

**Cost.** If a copy dies while a seat still lacks its packs, the seat shows `recovering` for 30 s more.
