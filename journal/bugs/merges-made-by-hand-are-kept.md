# Merges made by hand are kept

Area: Working copies

Found by a tester of working copies and Git. `sync --tool` deleted finished merges if the tool later wrote no result, or if the file turned out to
have to stay.

**Cause.** Results were held in memory, and the tool ran before the sync knew which files it could bring.

**Fix.** The tool runs last, only for files that will be brought. Each result is written to `.ogv/merged` under the hash of its three versions, is
used again by a later sync, and is removed once it is in its file. After one result, a tool that fails has given up.

**Cost.** One flushed write for each merge. The versions of all clashing files are in memory together.

**Test.** [`tool-merge-survives-a-busy-file.sh`](../../checks/bugs/tests/copies/tool-merge-survives-a-busy-file.sh),
[`tool-merge-survives-a-later-quit.sh`](../../checks/bugs/tests/copies/tool-merge-survives-a-later-quit.sh).
