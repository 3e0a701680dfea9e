# Conflicts by a file's id list a former file's

Area: Clients

**Found by** a tester of the clients' fixes. My fix for rivals for a path had caused it.

**Cause.** Any held change with that path counted as a rival.

**Fix.** Only a conflict of one file does.

**Test.** `checks/bugs/tests/clients/conflicts-by-a-files-id-leave-out-a-former-files.py`.

**Cost.** None.
