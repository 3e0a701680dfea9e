# An import passes a raise that was made under load

Area: Backups

**Found by** a tester of the operator's tools. An import stopped at an operation that needed a feature level which the bundle raised only further on.

**Cause.** A pack need not rest on the raise that its node has heard of.

**Fix.** The command sends the bundle's raises ahead when an operation needs one.

**Test.** `backups/import-passes-a-raise-under-load.py`.

**Cost.** Such a raise is sent twice.
