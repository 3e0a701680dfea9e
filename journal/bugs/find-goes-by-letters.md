# `find` goes by letters, and not by bytes

Area: Watches and history

Found by a tester of agents' connectors. `über` did not find `Über.txt`, and `?` did not fit `é`.

**Cause.** The library matches globs as bytes.

**Fix.** The glob's regular expression is compiled over letters.

**Test.** `checks/bugs/tests/watches/find-folds-names-outside-ascii.py`.

**Cost.** Globs lose the shortcuts of the library. Not measured.
