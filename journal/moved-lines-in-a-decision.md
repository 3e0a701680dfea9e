# A decision judges each moved line

## The problem

A move is stored as a removal and an insertion. Keeping a side took a rival's move back only if a whole stretch did nothing else, and knew nothing of a third author's. In 1,976 random keeps full of moves, 92 lost a line and 208 doubled one in silence. Git's merge does the same.

## The options

| Option | Lost | Twice, in silence |
|---|---|---|
| Store a move as a copy, so that the line keeps its identity | 211 | 0 |
| Judge each moved line by its text, tracing up to 64 of the file's writers (a prototype) | 2 | 10 |
| **The same, from the sides, tracing only later writers in the replaced stretches** | 0 | 0 |

The last row is from 3,000 stories of `crates/client/tests/lines/moved.rs`, of which those with a conflict were decided, a quarter by keeping all.

## The choice

The rivals' sides already say what they moved, so an ordinary decision reads nothing more. Only someone who has since written in a replaced stretch is traced.
A double needs no tracing at all: if the kept side's base has the text and the result has it twice, someone moved it. That is what the prototype missed, with lines that were moved twice.

A third author's copy is named and not removed. Removing it made a later undo lose the line.

Only a text that is in the file once, with a letter or a digit, can tell which line it is. Sparing only those would keep a moved function without its braces, so their neighbours go along if the same edit moved them.
