# After two commits, a land took what Git had put back

Area: Working copies

**Found by** a tester of the clients. Two commits of other files followed a sync. A `git checkout` and a land then removed a colleague's line.

**Cause.** [The guard](acting-only-on-what-was-seen.md) remembered only Git's last two heads, as if each commit brought every file up to date.

**Fix.** An older version stays on record while `HEAD` has it, and so does a path's absence. Keeping all for ever would refuse the delete of any file that a sync had once brought. A version that Git stores in other bytes, as with LFS, is still forgotten. A second tester showed the same for CRLF, which is now tried too.

That tester also put back a version from Git's index, and one from another branch. [A record by blob](git-switch-back-reverts-nothing-in-silence.md) then replaced this fix.

**Test.** `checks/bugs/tests/copies/git-checkout-after-two-commits-reverts-nothing-in-silence.py` and `git-checkout-of-crlf-after-two-commits-reverts-nothing-in-silence.py`.

**Cost.** The first sync or land after a commit lists Git's tree, and reads those files.
