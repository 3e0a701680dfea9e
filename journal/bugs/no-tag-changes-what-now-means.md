# No tag changes what `now` means

Area: Watches and history

**Found by** a tester of history. A tag called `now` made `--at now` an old tree for everyone.

**Cause.** A tag won over the word, on purpose.

**Fix.** The name is refused. At first the word also won over a stored tag of that name. A tester of the upgrade saw that this changed its tree, so such a tag still wins.

**Test.** `checks/bugs/tests/watches/no-tag-changes-what-now-means.py`.
