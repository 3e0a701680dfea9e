# `--if-unchanged` and a move into its path

Area: Working copies

Found by a tester of working copies and Git. `--if-unchanged=PATH` missed a file that had moved into that path, and that a sync had left.

**Cause.** Only its old path was noted.

**Fix.** Both ends are.

**Cost.** None that is known; not measured.

**Test.** [`if-unchanged-sees-a-file-move-in.sh`](../../checks/bugs/tests/copies/if-unchanged-sees-a-file-move-in.sh).
