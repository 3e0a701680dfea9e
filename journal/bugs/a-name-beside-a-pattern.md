# A name is found in any case beside a pattern

Area: Watches and history

Found by a tester of agents' connectors. `name=readme` found `README.md` only with no pattern.

**Cause.** One flag stood for the case of both.

**Fix.** A name's glob has each letter in both cases.

**Test.** `checks/bugs/tests/watches/search-by-name-and-pattern-folds-case.py`.

**Cost.** None.
