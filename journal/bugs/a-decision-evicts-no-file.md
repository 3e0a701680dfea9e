# A decision evicts no file

Area: Whole changes

**Found by** the simulator. Keeping an edit of the deleted `conf/main` took someone's landed file `conf` out of the tree.

**Cause.** The driver put up with any lost path once a decision meant one file to wait. And a directory wins over a file, whichever came first, so the restored file could not be made to wait.

**Fix.** Such a decision is refused until that file is moved or deleted. The driver lets a decision cost only its own files their paths, so one that comes late is refused too.

**Again, for a move.** The refusal knew only restored and new files. In seed 520516155 a decision kept a held move, with no claim, of `hot` to `docs/intro`, and the landed file `docs` left the tree for a `path_taken` conflict.
The driver allowed it, because the client adds an occupant to the draft so as to spare it, and the allowance covers every file of the draft that contends for the path. Now any path that a decision gives beneath a file is refused.

**Again, for an undo.** An undo leaves a file where it is if its old path is taken. It skipped that check for a file which may wait, such as one that has lost its path already. Six short stories showed three faults.

| What went wrong | Cause | Fix |
|---|---|---|
| Such a file went back to `conf/main`, and the landed `conf` left the tree. | It could not wait there, and the allowance covered `conf`. | It stays where it is, and the result says so. No allowance now covers a file in a directory's way unless the change names that file, so a late undo is held. |
| It went back to `conf` while the undo took back the mode of the file there, which lost the path. | The two names had one stamp. | The name of the file that stays keeps its old stamp, as it does when another waits already. |
| The undo of a decision between `conf` and `conf/main` gave the path to `conf`, which had not had it. | It ranked the two names by age. | It ranks a directory first, as reduction does. |

To refuse the undo, as a decision is, would have let one path stop a whole undo by author.
**Wrong guesses.** A file that returns to a path which is a directory now did wait. The restored loser of a decision, and what an undo holds again, pushed nothing out.

**Test.** [`decision-evicts-no-file.py`](../../checks/bugs/tests/whole/decision-evicts-no-file.py), and `paths.rs` and `evictions.rs` in `crates/client/tests/lines`.

**Cost.** None in calls. The decider must free the path first.
