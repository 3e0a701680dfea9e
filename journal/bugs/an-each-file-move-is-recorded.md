# A directory move with `--each-file` is recorded

Area: Whole changes

**Found by** the work on directory moves. Ada moved a directory with `--each-file`. Bob's new file then landed in the old one, with no word.

**Cause.** Only a claim records a move, and such a change has no claim.

**Fix.** A claim that records the move follows the change. Its one edit keeps the name of a moved file. It takes along what others have added, as any move does.
Over HTTP it is the draft's last operation, and the outcome is still that of the change. A directory that the change fills again, as in a swap, is not recorded.

Three other ways were turned down. Claiming the move itself would hold all of it for one file, and `--each-file` is the way out of that. A node could work the move out from the files, as it does for imports,
but would then take a batch of jobs that leaves `todo/` for a move of the queue. And a claim with no edit is malformed to released nodes.

**On the way.** At first the claim also took along a file whose own move was held, and so opened a second conflict on it. Such a file now waits for its decision.
A tester then found that an undo of the move left the files that had followed it. A label now ties them to the move, and each undo of a move with no claim looks that up: `undo-of-an-each-file-move-takes-back-followers.sh`.

**Test.** [`new-file-follows-an-each-file-move.sh`](../../checks/bugs/tests/whole/new-file-follows-an-each-file-move.sh), and `each-file-move-of-a-program-is-recorded.py` and `each-file-move-leaves-a-held-file-alone.sh` beside it.

**Cost.** A query and a claim after such a change, and one more entry in the log. Not measured.

**Sent by another process.** A stored change has no place for its moves, and a new stored form could not be read by version 0.2. So the change has them in the label `ogv.moves`, and whoever sends it records them.
That covers a working copy and an outbox after a crash. Moves past 1,024 bytes of paths, or with paths that are not UTF-8, are still recorded only by the signer. The test is `each-file-move-that-another-process-sends-is-recorded.py`.

**Still open.** If the sender dies between the two and nobody sends the change again, there is no record: `each-file-move-of-a-killed-program-is-recorded.py`.
To send both in one call would not do, as the record must leave out the files that turn out to be held.
