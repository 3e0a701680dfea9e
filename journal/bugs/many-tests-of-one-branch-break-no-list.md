# Many tests of one branch break no list

Area: Crashes and limits

**Found by** a tester of sizes. After 17,000 tests of one branch, `branch`, `queue` and `close` failed for good.

**Cause.** A branch was sent with all its reviews and tests.

**Fix.** The newest 256 KiB of each are sent. Of the rest, only each key's last of a kind that could decide a merge is, without its message. Refusing more tests was not chosen, as one key could then keep a branch from being tested.

**Test.** `checks/bugs/tests/branches/many-tests-of-one-branch-break-no-list.py`.

**Cost.** Older records must be read from the log. The view still reads them all.
