# A picked entry is merged once

Area: Branches and review

**Found by** a tester of branches. A changelog's entry was picked to another branch. Once both were merged, main had it twice.

**Cause.** An entry fits anywhere, and only credited lines were checked for doubles.

**Fix.** An entry is stuck if any of its own lines stand already. The first fix passed over one whose lines all stood, which [hid it from reviewers](merge-brings-no-entry-that-its-review-did-not-show.md).

**Test.** `checks/bugs/tests/branches/picked-entry-is-merged-once.py`.

**Cost.** Work of 0.4.0 is laid as before, so that no tag changes. See [the rules of old work](../rules-of-old-work.md).
