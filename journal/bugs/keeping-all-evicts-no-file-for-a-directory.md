# Keeping all evicts no file for a directory

Area: Decisions

**Found by** the simulator. A held change put a directory in the place of a file that someone had edited. `--all` kept both, and the file lost its path, which split the change that had edited it.

**Cause.** A directory wins over a file. A decision was refused for that only if it brought a deleted file back, and not if it created one.

**Fix.** It is refused for both. Either side can still be kept.

**Test.** `checks/bugs/tests/whole/keeping-all-evicts-no-file-for-a-directory.py`.

**Cost.** None in calls.
