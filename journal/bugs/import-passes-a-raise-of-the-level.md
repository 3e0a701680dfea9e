# An import passes a raise of the level

Area: Backups

**Found by** a tester of the operator's tools. An import stopped with a final error at each raise of the feature level.

**Cause.** What followed the raise in its batch was judged by the old level.

**Fix.** A raise ends its batch.

**Test.** `checks/bugs/tests/backups/import-passes-a-raise-of-the-level.py`.

**Cost.** None.
