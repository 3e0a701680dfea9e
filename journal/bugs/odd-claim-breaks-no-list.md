# An odd claim breaks no list

Area: Crashes and limits

Found by a tester of guards. A held claim with an edit whose `file` was no file made `ogv conflicts` fail for everyone, and could not be decided.

**Cause.** Reduction passes over such an edit, but the reader of a held change required every file that it names.

**Fix.** The reader passes over a file that does not exist, too.

**Test.** [`odd-claim-breaks-no-list.py`](../../checks/bugs/tests/limits/odd-claim-breaks-no-list.py).

**Cost.** None.
