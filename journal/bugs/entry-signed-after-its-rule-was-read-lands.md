# An entry that is signed after its rule was read lands

Area: Decisions

**Found by** a tester of lines. Just after a rule made a file a list, two clients that had read it still conflicted there.

**Cause.** For a stale insertion, a client trusted rules that were up to two seconds old.

**Fix.** It always reads them again before it lets an insertion be held.

**Test.** `checks/bugs/tests/decisions/entry-signed-after-its-rule-was-read-lands.py`.

**Cost.** Each stale insertion is first refused, which takes two more calls. That used to happen at most once in two seconds.
