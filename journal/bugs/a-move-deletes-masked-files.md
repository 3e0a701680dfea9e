# A directory's move deletes its masked files

Area: Working copies

**Found by** a tester of connectors. The land called the files skipped, and deleted them.

**Cause.** After `ogv mv`, the survey looked for each moved file itself, and took one that it could not see for deleted. After a plain `mv`, nothing tied the missing paths to the masks at the new ones.

**Fix.** A skipped file that `ogv mv` has moved is moved as it was last seen. No mount can be renamed itself. So after a plain `mv`, a missing path is skipped if its directory is gone and an untracked mount has its name.

**Test.** `checks/bugs/tests/copies/move-of-a-directory-deletes-nothing-that-a-sandbox-masks.py`.

**Cost.** After a plain `mv`, the masked files follow only with a land outside the sandbox.
