# An import from Git lands no key file

Area: Git

**Found by** a tester of Git. An admin's key that was committed by mistake came in with no word, and a read-only key could read it.

**Cause.** Every other way in refuses ogv's own keys, but the import signs its drafts itself.

**Fix.** The reader of Git's trees takes such a file for one that is not carried, like an unsafe path, so no part of the import sees it. It is listed under `refused`.
An export keeps it for as long as Git has it, since merging an export that lacked it would delete it there.

**What was rejected.** Stopping the import. The only way on would be to rewrite Git's history.

**Test.** [`import-lands-no-key-file.py`](../../checks/bugs/tests/git/import-lands-no-key-file.py), and `a_key_file_stays_in_git_alone` in `crates/git/tests/git/paths.rs`.

**Cost.** An import reads each blob of up to 64 MiB once more, and remembers each blob's id. The second reading mostly comes from the cache of objects. Importing the 3,460 commits of pallets/click took 6.2 and 6.7 s, against 4.7 and 6.1 s with 0.5.0, on a busy machine and with other build settings. The search itself was 0.3% of a profile.
