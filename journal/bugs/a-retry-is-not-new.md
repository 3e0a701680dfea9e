# A retry does not show as new

Area: Watches and history

Found by a tester of history. An operation that was sent again was listed by `log --from` and `watch`.

**Cause.** Both went by packs, and a retry is stored in a new one.

**Fix.** A new query, `Counts`, says which operations the earlier cut has, and those are left out.

**Test.** `checks/bugs/tests/watches/retry-is-not-new.py`.

**Cost.** One more call for each page of such a log, and a new variant of `Query`. Not measured.
