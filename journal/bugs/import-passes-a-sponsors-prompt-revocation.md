# An import passes a sponsor's prompt revocation

Area: Backups

**Found by** a tester of the operator's tools. `bundle import` into several nodes stopped with `forbidden` where a person revoked an agent just after granting it.

**Cause.** The grant was acknowledged, and not yet in the view that judged the revocation.

**Fix.** The same as for [a lost agent](rescue-passes-the-revocation-of-a-lost-agent.md).

**Test.** `backups/import-passes-a-sponsors-prompt-revocation.py`.

**Cost.** None of its own.
