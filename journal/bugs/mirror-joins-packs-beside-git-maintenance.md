# A mirror joins packs beside `git maintenance`

Area: Git

**Found by** a tester of assumptions about other programs. Packs piled up.

**Cause.** Any multi-pack index stopped all joining.

**Fix.** Only the packs that it names are spared.

**Test.** `checks/bugs/tests/git/mirror-joins-packs-beside-git-maintenance.py`.

**Cost.** None that was measured.
