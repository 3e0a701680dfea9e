# Input: A edits a file, and then deletes it. B undoes all of A, and takes that undo back. Then B undoes only the delete.
# Wrong: the file returns without A's edit, which stands, and the result says nothing of it.
# Right: the file is as it was when it was deleted. CONTROL=1 leaves out the undo and its undo, which should cancel.
from story import *

A, B = start("AB")
files(f="1 2 3")
A.put("f", "1 good 3")
delete = A.land(read("f").delete())
if not CONTROL:
    first = B.undo("--author", "A")
    scene(text("f") == "1 2 3")
    B.undo(first["op"])
    scene(tree() == {})
said = B.undo(delete)["said"]
verdict(tree() == {"f": "1 good@A 3"}, f"said {said!r}")
