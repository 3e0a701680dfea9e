# No tag changes what `now` means

Area: Watches and history

**Found by** a tester of history. A tag called `now` made `--at now` an old tree for everyone.

**Cause.** A tag won over the word, on purpose.

**Fix.** The word wins, and the name is refused. An older or imported tag of that name is read by its token.

**Test.** `checks/bugs/tests/watches/no-tag-changes-what-now-means.py`.
