# A picked entry is merged once

Area: Branches and review

**Found by** a tester of branches. A changelog's entry was picked to another branch. Once both were merged, main had it twice.

**Cause.** An entry fits anywhere, and only credited lines were checked for doubles.

**Fix.** An entry whose own lines all stand already does nothing. If some do, it is stuck.

**Test.** `checks/bugs/tests/branches/picked-entry-is-merged-once.py`.

**Cost.** Work of 0.4.0 is laid as before, so that no tag changes. See [the rules of old work](../rules-of-old-work.md).
