"""Ada works alone. She signs an edit, and then a delete of the file as that leaves it. She sends both, in order.
Wrong: the delete is held, because "someone else changed the same lines".
Right: "To build on a change before it is sent, make the next edit against `change.applied_to(file)`" (python.md).
With CONTROL=1 she works on main.
"""

from desk import *

ada = up()
create(ada, {"f": "1\n2\n", "g": "g\n"})
work = ada.on("main" if CONTROL else ada.start_branch("work").name)
file = work.read("f")
edit = work.sign(file.append("3\n"), message="Add")
delete = work.sign(edit.applied_to(file).delete(), message="Remove")
work.send(edit)
landed = work.send(delete)
verdict(not landed.held and "f" not in tree(work), landed.files, tree(work))
