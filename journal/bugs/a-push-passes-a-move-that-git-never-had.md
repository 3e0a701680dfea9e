# A push passes a move that Git never had

Area: Git

**Found by** a tester of connectors. A push on top of an imported commit left its new file in a directory that people had moved.

**Cause.** That commit's cut has their move, so the push was signed as one that knew of it.

**Fix.** A note is not passed if the base's tree still has the directory, and ogv's does not.

**Test.** `checks/bugs/tests/git/push-on-an-imported-commit-follows-a-moved-directory.py`.
