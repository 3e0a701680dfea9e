# A working copy's new file does not stay behind in a moved directory

Area: Working copies

A tester of working copies added a file to a directory that someone else had moved. It landed alone in the old directory in three cases: with `--each-file`, after the copy had landed a move of its own,
and after a sync that had left the move out.

With `--each-file` nothing was claimed, and only a claim is held for missing a move. Such a file now goes in a land of its own, which is claimed.
In the other two, the copy's cut was later than the move, though its files were not. A land now also asks at the cuts at which a new file's neighbours were last seen.

`new-file-follows-with-each-file.sh`, `new-file-follows-after-own-move.sh` and `new-file-follows-a-move-that-sync-left.sh` in `checks/bugs/tests/whole` show them.
The fix costs a query for each such cut, and one more with `--each-file`, which was not measured. A move that comes from Git is still not recorded, so a file still stays behind there.
