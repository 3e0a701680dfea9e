# A test that is given with `--test` cannot run its program

Area: Branches and review

**Found by** a tester who tried public reports.

**Cause.** The shell counted as the command, so a program off `PATH` was not readable.

**Fix.** Each word of the script that is a program's path counts.

**Test.** `checks/bugs/tests/branches/named-test-may-run-the-program-that-it-names.py`.

**Cost.** None.
