# A tag that is given up frees its name

Area: Backups

**Found by** a tester of the fixes to backups and claims. `accept-loss` saved a tag again that could never be read, and so took its name for good.

**Cause.** The tag named packs that were given up.

**Fix.** Such a tag is listed as given up, unless a later operation has it as a parent.

**Test.** `checks/bugs/tests/backups/given-up-tag-frees-its-name.py`.

**Cost.** None.
