# A link in place of a directory

Area: Working copies

Found by a tester of working copies and Git. `sync --merge` never brought a link that replaced a directory with one ignored file in it.

**Cause.** A directory with tracked files was never moved aside, even if the sync was taking those away.

**Fix.** Its untracked files go to `NAME.yours`.

**Cost.** None that is known; not measured.

**Test.** [`merge-brings-a-link-over-a-directory.sh`](../../checks/bugs/tests/copies/merge-brings-a-link-over-a-directory.sh).
