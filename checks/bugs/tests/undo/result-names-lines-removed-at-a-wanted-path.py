"""A's change deletes `x` and adds a line to `f`. B then moves `f` to `x`. C undoes what it can of A's change.
Wrong: the undo takes A's line out of the file, but its result has an empty `removed`, and says of that very path that it was left.
Right: the result says whose lines it removed. CONTROL=1 moves `f` to another path."""

from story import *

A, B, C, D, E = start()
f, x = files(f="1 2", x="old")
op = A.land(x.delete(), f.write(lines("a 1 2")))
to = "y" if os.environ.get("CONTROL") else "x"
B.land(read("f").move(to))
result = C.undo(op, ".")
scene("error" not in result and text(to) == "1 2")
verdict(
    any(it["author"] == "A" for it in result["removed"]),
    f"removed {result['removed']}, left {result['said']!r},",
)
