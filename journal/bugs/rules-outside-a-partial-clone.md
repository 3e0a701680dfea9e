# Rules outside a partial clone

Area: Working copies

Found by a tester of working copies and Git. A partial clone landed build outputs from a directory outside its part, whose own `.gitignore` hid them.

**Cause.** Only the rules above the part were fetched.

**Fix.** A land fetches the rules along the path of each new file outside the part, keeps them, and scans again. A sync keeps them up to date.

`ogv import` of a directory in a partial clone had a like gap: it read the rules above the part from the disk alone.

**Cost.** A read for each directory above such files. `status` lists the files as new until the first land or dry run.

**Test.** [`partial-clone-obeys-all-ignores.sh`](../../checks/bugs/tests/copies/partial-clone-obeys-all-ignores.sh).
