"""A and B each add the same import and a different use of it. `ogv resolve f=lines` merges them. A is undone.
Wrong: the import goes although B added it too. It is in no conflict, and nothing is said. Right: B's stays, in the tree or in a conflict."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 2 3 4 5")
a = A.put(f, "import 1 2 a 3 4 5")
B.put(f, "import 1 2 3 4 b 5")
C.run("resolve", "f=lines", "--once")
said = E.undo(a)["said"]
verdict("import" in text("f").split() + held(), f"said {said!r}")
