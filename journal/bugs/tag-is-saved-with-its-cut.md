# A tag is saved with its cut

Area: Keys

Found by a tester who followed up other testers' suspicions. A lagging node saved a tag in a pack that did not rest on the tag's cut. A backup taken just after
it could never read the tag.

**Cause.** The tag's pack rested only on the part of the cut that the node had, which is right only for an import.

**Fix.** Outside an admin's import, it rests on the whole cut.

**Test.** [`tag-is-saved-with-its-cut.py`](../../checks/bugs/tests/keys/tag-is-saved-with-its-cut.py).

**Cost.** A lagging node answers `behind` until it has the cut.
