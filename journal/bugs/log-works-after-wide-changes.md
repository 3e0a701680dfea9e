# The log works after wide changes

Area: Crashes and limits

Found by a tester of overload. After ten changes to 16,000 files with long paths, `log` and `undo --author` failed with `too_large` for good.

**Cause.** A page was bounded before its paths were filled in.

**Fix.** Filling in paths stops once the answer is full, and the next page goes on from there.

**Test.** [`log-works-after-wide-changes.py`](../../checks/bugs/tests/limits/log-works-after-wide-changes.py).

**Cost.** None.
