# An export can be read by its packs' names

Area: Git

**Found by** a tester of assumptions about other programs. A clone over plain HTTP failed.

**Cause.** Packs were named `ogv-HASH`, and Git's client takes only `pack-HASH`.

**Fix.** They have Git's names. An empty file in `objects/info/ogv-packs` tells the mirror which are its own.

**Test.** `checks/bugs/tests/git/export-can-be-read-by-its-packs-names.py`.

**Cost.** One more file for each pack. The packs of 0.4.0 are left to `git gc`.
