# The token of the files

Area: Working copies

Found by a tester of working copies and Git. The manual's recipe tagged `.ogv/token` after a build, which named an untested tree if the build had run
`ogv log`.

**Cause.** That file was all that any command had seen.

**Fix.** That is now `.ogv/seen`. `.ogv/token` moves only with a clone, a sync or a land, so scripts that follow the recipe are right as they stand.

**Cost.** One more small file to read and write.

**Test.** [`token-file-is-the-cut-of-the-files.sh`](../../checks/bugs/tests/copies/token-file-is-the-cut-of-the-files.sh).
