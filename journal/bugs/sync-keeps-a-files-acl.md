# A sync keeps a file's access list

Area: Working copies

**Found by** a tester of working copies. A sync dropped a file's list, so its group got the mask's rights.

**Cause.** The list's size was asked for with an empty buffer. The kernel answered 44, as `strace` showed, but Rustix gave 0. An empty list was then set.

**Fix.** The list is read into a buffer that is large enough.

**Test.** `checks/bugs/tests/copies/sync-keeps-a-files-acl.py`.

**Cost.** None.
