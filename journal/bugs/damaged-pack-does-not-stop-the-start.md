# A damaged pack does not stop the start

Area: Backups

**Found by** a tester of storage. With a damaged pack and no view, a lone node stayed `starting` for ever, so not even `accept-loss` could be run.

**Cause.** A view serves a partial cut only when packs are known to be missing, and a damaged pack counted as held. A fetch also failed as a whole if one stream did.

**Fix.** The store's loss counts as missing. A fetch gives the streams that can be read.

**Test.** `checks/bugs/tests/backups/damaged-pack-does-not-stop-the-start.py`.

**Cost.** None was measured.
