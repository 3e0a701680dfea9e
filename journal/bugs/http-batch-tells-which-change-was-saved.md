# An HTTP batch tells which change was saved

Area: Clients

**Found by** a tester of clients. A change whose condition had failed was called durable, and the next one, which had landed, unsaved.

**Cause.** Any stale operation was taken for the last change's.

**Fix.** Only the last operation and its parts count for the outcome. The others get their errors.

**Test.** `checks/bugs/tests/clients/http-batch-tells-which-change-was-saved.py`.
