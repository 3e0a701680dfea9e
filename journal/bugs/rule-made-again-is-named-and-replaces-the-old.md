# A rule that is made again is named, and replaces the old

Area: Backups

**Found by** a tester of the fixes to nodes. `accept-loss --json` gave paths as arrays of bytes. And a rule came back beside its successor, if one between them was lost too.

**Cause.** [The new rule](lost-rule-is-told-or-kept.md) replaced only what the lost one had named.

**Fix.** The paths are text. The new rule also replaces each older one for its paths that the loss has put back in force.

**Test.** `checks/bugs/tests/backups/rule-made-again-is-named-and-replaces-the-old.py`.

**Cost.** None.
