# A redo that races another passes a list's entry

Area: Undo

**Found by** the account of lines for crossed lists, with `OGV_SEED=160022`: "an undo swapped two lines". An undone entry is redone on both sides of a partition, and one side adds an entry below it. After the heal the redone line is below that entry.

**Cause.** Both redos and the entry hang before the same line, in the order of their turns. The later redo displaces the equal earlier one, and its copy of the line has a later turn than the entry.

**Fix.** There is none, so the README has it as a limit. The late redo cannot know of the entry, and the order is a rule of reduction, so a fix needs a new level. A redo that is dated as its original would lose every such race, but two redos still need a winner, and the entry may be on either side.

**Test.** `checks/bugs/tests/undo/raced-redo-passes-no-entry.py`, which asks for each line once. This replays the history that first showed it:

```sh
OGV_HISTORY='[0,[{"action":{"Change":{"each_file":true,"parts":[[0,{"Edit":[[6,1,1]]}],[1,{"Edit":[[1,1,1]]}]]}},"age":0,"races":false,"tick":1,"who":0},{"action":{"Change":{"each_file":true,"parts":[[0,{"Append":2}],[1,{"Append":1}]]}},"age":1,"races":false,"tick":1,"who":1},{"action":{"Change":{"each_file":false,"parts":[[0,{"Braces":[0,0,[false,false,false]]}]]}},"age":0,"races":false,"tick":1,"who":0},{"action":{"Change":{"each_file":false,"parts":[[0,{"Edit":[[0,0,1]]}]]}},"age":0,"races":false,"tick":1,"who":0},{"action":{"Change":{"each_file":false,"parts":[[0,{"Append":1}]]}},"age":0,"races":false,"tick":1,"who":0},{"action":{"UndoTwice":{"target":5}},"age":0,"races":false,"tick":400,"who":0},{"action":{"Change":{"each_file":false,"parts":[[0,{"Edit":[[0,0,1]]}]]}},"age":0,"races":false,"tick":1,"who":0},{"action":{"Change":{"each_file":false,"parts":[[0,{"Append":1}]]}},"age":0,"races":false,"tick":1,"who":0},{"action":{"Undo":{"target":3}},"age":3,"races":true,"tick":1500,"who":0}]]' \
  cargo test -p ogv-client --test lines so_is_every_line_of_crossed_lists
```
