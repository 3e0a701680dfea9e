# A program lands no plain secret

Area: Keys

**Found by** a tester of faults. Python saved a new `.env` for good, in a tree with no `.gitignore`.

**Cause.** A program names each file, which was taken as consent. But one that walks a directory names files that nobody has looked at.

**Fix.** A plain secret is refused unless a `!` rule exempts it. An option on each call was not chosen: the rule works in every interface, and reviewers see it.

**Test.** `checks/bugs/tests/keys/program-lands-no-plain-secret-that-no-rule-hides.py`.

**Cost.** A program that lands such a file on purpose, such as a key for tests, must add the rule.
