# An undo brings back an undone line that was moved

Area: Undo

**Found by** the account of moved lines, with `OGV_SEED=7106`: "an undone line is back". C writes a line, A moves it, and C's merge by hand removes it. An undo of all of C's work brought the line back, and listed nothing as left.
In the same way an undo left a moved line in, or doubled one that was cut in one edit and pasted in another. So did an undo on a branch, and a pick.

**Cause.** A move is stored as a removal and an insertion, so the moved line is A's. Undoing the merge restores it like any line of A's, and undoing C's edit looks only for C's own line.
The history has several races, which were first taken for the cause. The script needs none.

**Options.**

| Option | Why, or why not |
|---|---|
| Pair the ends of more moves | It is a guess by text, and a wrong one loses a line |
| Refuse | The count cannot tell a move from a line that only reads the same. The undo of a runaway author would be refused for one such line. |
| Count the result, and quote what does not add up | Chosen. A line too many can be seen, and the remark says which. |

**Fix.** `crates/edit/src/counting/lookalikes.rs` is the one count. Main's ledger, a branch's two layings and a three-way merge each sort their lines for it. Its remarks join the account last, since a remark of any other kind means that the undo is partial, which keeps held copies from being dropped.

**Wrong guesses.** That a merged work's undo could be counted from its two sides: those have all the later work of its branch, so a pasted line looked old. That a line which still stands cannot have been moved: an undo of an undo revives the move, and takes the line out in the same step.

**Cost.** If anyone else has worked in the file since, an undo fetches the operations that wrote the lines which it brings back, and those that took the undone lines out.

**What the first count missed.**

- A move to another file. The remover's operation shows it, so main's undo now reads that. It is fetched after the plan is made, since the ledger heeds every operation that it is given. A pick has only three versions of one file, and still misses it.
- A common line that was typed back in its old place. The deleted guess had named it, and the count passed over it as one that the file has had all along.
- The redo of a move whose new place has since been rewritten (`OGV_SEED=1026`). The line leaves its old place, and the result only said that some line stays out. It is now quoted. To leave it in would pair two lines by their text. That seed still fails, at the later step which closes the last conflict that showed the line.

**Test.** `checks/bugs/tests/undo/undo-brings-back-no-undone-line-that-was-moved.py`, `undo-names-each-line-that-does-not-add-up.py`, `undo-names-a-line-that-was-moved-to-another-file.py`, `undo-names-a-common-line-that-was-typed-back.py`, `redo-of-a-move-names-a-line-that-it-takes-out.py`, and `branches/pick-names-each-line-that-does-not-add-up.py`.
