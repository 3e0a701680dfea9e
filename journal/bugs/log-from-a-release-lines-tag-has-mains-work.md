# A log from a release line's tag has main's work

Area: Watches and history

**Found by** a tester of history. It lacked what main did between the line's start and that tag.

**Cause.** Only the tag's token was kept.

**Fix.** Between two trees, main's part is compared by the line's base, and none of the other tree's work counts as had.

**Test.** `checks/bugs/tests/watches/log-from-a-release-lines-tag-has-mains-work.py`.
