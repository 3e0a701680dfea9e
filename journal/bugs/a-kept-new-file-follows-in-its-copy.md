# A kept new file is not landed again at its old path

Area: Working copies

**Found by** a tester of clients. Bob's new file was held for a directory move, and he ran `sync --merge`. It was kept, in the new directory. His copy then had it at both paths, and his next land added the old one.

**Cause.** `sync --merge` makes a held new file an untracked one again. Nothing tied that to the file which the decision made, unless the two had one path.

**Fix.** A sync finds the file that the decision made, wherever that is by now, and first moves the untracked one there. An empty file is known by the end of its path.

**Test.** [`kept-new-file-is-not-landed-again-at-its-old-path.sh`](../../checks/bugs/tests/copies/kept-new-file-is-not-landed-again-at-its-old-path.sh).

**Cost.** A few reads in the one sync after such a decision. Not measured.
