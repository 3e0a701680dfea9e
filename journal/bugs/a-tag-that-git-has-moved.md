# A tag that Git has moved

Area: Git

Found by a tester who tried public bug reports. Such a tag kept its old tree, and the import said nothing.

**Cause.** Names that were taken were passed over.

**Fix.** One whose cut lacks Git's tree is listed under `not_tagged`.

**Cost.** A few reads for each existing tag, in each import with `--tags`; not measured.

**Test.** [`moved-tag-is-reported.py`](../../checks/bugs/tests/git/moved-tag-is-reported.py).
