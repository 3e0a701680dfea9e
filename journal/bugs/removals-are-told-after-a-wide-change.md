# An author hears of removed lines, however much they have written since

Area: Watches and history

Found by a tester who read the code. After a change to 300 files, neither `status` nor `sync` said that a decision had removed an earlier line.

**Cause.** Only the author's last 256 edits were looked at.

**Fix.** Removals come from the decisions since the last look, whoever wrote the lines and whenever. See [the sync](sync-after-many-rewrites.md). A
decision that deletes the file now counts too.

**Test.** `checks/bugs/tests/watches/wide-author-is-told-of-removals.py`.

**Cost.** None beyond that query.
