# A write through a mapping

Area: Working copies

Found by a tester of clients. If a command ran while a file was mapped, later writes through that mapping were never seen.

**Cause.** A write to a page that is dirty already changes no time.

**Fix.** A file's times are not trusted if it had a writer when it was read. Only Linux tells that, and only to the file's owner.

On a tmpfs even the first write changes no time, if the page was read before. There a scan compares contents, and so does the tree that a queue tests in. An overlay does not tell what lies beneath it, so each command tries such a write on a file of its own there.

**Cost.** On a tmpfs each scan reads every file. Elsewhere, four more system calls for each file that is hashed; not measured.

**Test.** [`write-through-a-mapping-is-seen.sh`](../../checks/bugs/tests/copies/write-through-a-mapping-is-seen.sh).
