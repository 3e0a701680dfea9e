# A dry run writes, and checks too little

Area: Git

**Found by** a tester who went through public reports of Git's bugs. `git push --dry-run` sent an earlier push that was kept in the clone. It also succeeded for a push to main that clashed.

**Cause.** Kept work was sent before Git had named its options, and a dry run ended before any laying.

**Fix.** The first real push sends what is kept. A dry run to main lays its work in memory, and checks the key and the rules.

**Test.** `checks/bugs/tests/git/dry-run-sends-no-earlier-push.py`, `checks/bugs/tests/git/dry-run-tells-of-a-clash-with-main.py`.
