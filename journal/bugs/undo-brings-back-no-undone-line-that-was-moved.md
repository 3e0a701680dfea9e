# An undo brings back an undone line that was moved

Area: Undo

**Found by** the account of moved lines, with `OGV_SEED=7106`: "an undone line is back". C writes a line, A moves it, and C's merge by hand removes it. An undo of all of C's work brings the line back, and lists nothing as left.

**Cause.** A move is stored as a removal and an insertion, so the moved line is A's. Undoing the merge restores it like any line of A's, and undoing C's edit looks only for C's own line.
The history has several races, which were first taken for the cause. The script needs none.

**Fix.** None was tried, and the bug is open. `crates/edit/src/undone_moves.rs` pairs the ends of a move that is undone. The undo would have to pair those of the moves that stay, too.

**Test.** `checks/bugs/tests/undo/undo-brings-back-no-undone-line-that-was-moved.py`, which is expected to fail. This replays the history that first showed it:

```sh
OGV_HISTORY='[3,[{"action":{"Change":{"each_file":false,"parts":[[0,{"Reorder":[0,5]}]]}},"age":0,"races":false,"tick":1,"who":1},{"action":{"Change":{"each_file":false,"parts":[[0,{"Edit":[[0,0,0]]}]]}},"age":0,"races":false,"tick":1500,"who":0},{"action":{"Change":{"each_file":false,"parts":[[1,"Link"]]}},"age":0,"races":false,"tick":1500,"who":2},{"action":{"Change":{"each_file":false,"parts":[[1,{"Reorder":[3,10]}]]}},"age":1,"races":false,"tick":1500,"who":0},{"action":{"UndoAuthor":{"author":1}},"age":0,"races":false,"tick":1500,"who":2},{"action":{"Decide":{"conflict":0,"how":"All"}},"age":0,"races":false,"tick":400,"who":0},{"action":{"Change":{"each_file":false,"parts":[[0,{"Edit":[[0,0,0],[5,2,0],[6,0,0]]}],[1,{"Edit":[[0,0,0]]}]]}},"age":1,"races":false,"tick":400,"who":2},{"action":"Repeat","age":0,"races":false,"tick":0,"who":1},{"action":{"Change":{"each_file":false,"parts":[[1,{"Edit":[[0,0,0]]}]]}},"age":2,"races":false,"tick":0,"who":1},{"action":{"Change":{"each_file":false,"parts":[[0,{"Append":2}]]}},"age":0,"races":false,"tick":1500,"who":1},{"action":{"Change":{"each_file":true,"parts":[[1,{"Edit":[[0,0,1],[0,0,2],[2,2,1]]}],[0,{"Append":1}]]}},"age":0,"races":false,"tick":1,"who":2},{"action":{"Undo":{"target":4}},"age":1,"races":false,"tick":1,"who":3},{"action":{"Change":{"each_file":false,"parts":[[0,"Delete"]]}},"age":10,"races":false,"tick":-700,"who":1},{"action":"Repeat","age":0,"races":false,"tick":0,"who":1},{"action":{"Decide":{"conflict":0,"how":{"Keep":2}}},"age":5,"races":false,"tick":-700,"who":3},{"action":{"Decide":{"conflict":0,"how":{"Keep":3}}},"age":1,"races":false,"tick":1,"who":3},{"action":{"Change":{"each_file":false,"parts":[[0,{"Append":1}]]}},"age":0,"races":false,"tick":1,"who":3},{"action":{"UndoAuthor":{"author":1}},"age":0,"races":false,"tick":0,"who":0},{"action":{"Decide":{"conflict":0,"how":{"Keep":0}}},"age":1,"races":false,"tick":1,"who":0},{"action":{"Change":{"each_file":false,"parts":[[0,{"Edit":[[0,0,0]]}]]}},"age":0,"races":false,"tick":1,"who":0},{"action":{"Change":{"each_file":false,"parts":[[0,{"Reorder":[11,9]}],[3,{"Reorder":[11,0]}],[2,"Link"]]}},"age":0,"races":true,"tick":1500,"who":0},{"action":{"Undo":{"target":5}},"age":0,"races":true,"tick":1,"who":1},{"action":{"Decide":{"conflict":2,"how":"Replace"}},"age":0,"races":true,"tick":0,"who":2},{"action":{"Change":{"each_file":false,"parts":[[3,{"Reorder":[11,5]}],[3,{"Edit":[[7,2,0]]}]]}},"age":5,"races":false,"tick":1,"who":2},{"action":{"Decide":{"conflict":2,"how":{"Keep":2}}},"age":0,"races":true,"tick":1,"who":3},{"action":{"UndoAuthor":{"author":2}},"age":3,"races":true,"tick":-700,"who":1}]]' \
  cargo test -p ogv-client --test lines so_is_every_line_when_some_are_moved
```
