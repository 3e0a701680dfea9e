# New parent directories are synced

Area: Backups

**Found by** a tester who followed up others' suspicions. A trace showed that the parents of a new repository, and a new home with the admin's only key, were never
synced. No loss was produced.

**Cause.** Directories were made recursively, and only the last name was synced.

**Fix.** The parent of each directory that is made is synced.

**Test.** `checks/bugs/tests/backups/new-parent-directories-are-synced.py`.

**Cost.** One sync for each new directory.
