# A watch goes on after more notices than one answer holds

Area: Watches and history

Found by a tester of stress. After a held change to 5,000 files, `watch --mine` printed one update again and again.

**Cause.** An answer that was cut short gave no new token, and the next call began from the old one.

**Fix.** A notice now only wakes such a watch. The update is then worked out in pages, up to a cut that becomes its token.

**Test.** `checks/bugs/tests/watches/watch-goes-on-after-many-notices.py`.

**Cost.** None beyond [the query](sync-after-many-rewrites.md).
