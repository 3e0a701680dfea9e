# A `.gitignore` that is set aside

Area: Working copies

Found by a tester of working copies and Git. `sync --merge` moved a new `.gitignore` to `.gitignore.yours`, and the files that it hid then landed.

**Cause.** It was moved before the sync noted what was ignored.

**Fix.** That is noted before anything is moved out of the way.

**Cost.** One more scan in a sync that moves something aside.

**Test.** [`ignored-files-stay-out-after-merge.sh`](../../checks/bugs/tests/copies/ignored-files-stay-out-after-merge.sh).
