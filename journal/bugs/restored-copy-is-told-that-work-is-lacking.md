# `sync --restored` says that the cluster lacks work which it has

Area: Backups

**Found by** a tester of backups. A cluster was restored, and a newer backup was imported. A copy that had seen the newer work was refused as if that were lost.

**Cause.** A copy knows packs, and an import saves the same operations in other packs.

**Fix.** Only the refusal is mended: it says what is known, and that an import does not help. To follow would take the new cut with the operations of an old one, and nothing records that.

**Test.** `checks/bugs/tests/backups/copy-follows-a-restored-cluster-that-has-imported-its-work.py`.

**Cost.** Such a copy must still be cloned anew.
