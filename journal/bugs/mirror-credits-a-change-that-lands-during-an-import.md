# A mirror credits a change that lands during an import

Area: Git

**Found by** a tester of Git. It came under the exporter's name.

**Cause.** A pack with an imported commit became one commit.

**Fix.** The other changes of such packs get their own commits first. The first attempt stopped the mirror, which did not know a commit with `Ogv-Within` as a tip of its own.

**Test.** `checks/bugs/tests/git/mirror-credits-a-change-that-lands-during-an-import.py`.

**Cost.** None that was measured.
