# A land deletes all that a sandbox hides

Area: Working copies

**Found by** a tester of connectors. A tmpfs hid a directory. After a sync had written a colleague's file into it, or a tool had made a folder there, the next land deleted every hidden file.

**Cause.** A scan knew a mask only while it had no tracked name at all.

**Fix.** [The copy records where it saw each file](../where-a-file-was-seen.md), and a file that is missing from another mount is skipped. A sync writes into no mask.

**Test.** `checks/bugs/tests/copies/sync-into-a-masked-directory-deletes-nothing.py` and `checks/bugs/tests/copies/masked-directory-in-which-a-tool-makes-a-folder-is-not-deleted.py`.

**Cost.** To delete a hidden file, one must name that file, and not only its directory.
