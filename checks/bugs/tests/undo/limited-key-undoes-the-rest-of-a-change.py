"""Input: a change to two files is undone in one. A key that may write only the other undoes the change.
Right: that lands, as it changes no other file. Before the first undo it is refused.
"""

from story import *

[A] = start("A")
own, other = files(own="1 old 2", other="3 old 4")
op = A.land(own.write(lines("1 new 2")), other.write(lines("3 new 4")))
key = new_key("limited", "--write", "own")
early = cli("undo", op, "--key", key)
A.undo(op, "other")
late = cli("undo", op, "--key", key)
verdict(
    "forbidden" in early.get("error", "") and tree() == {"own": "1 old 2", "other": "3 old 4"}, early, late
)
