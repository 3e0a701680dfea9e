"""B's change to 12,000 files is held, as A has changed one of them.
Wrong: the list of conflicts names another file as the contested one, and gives it no text. Right: it names A's file.
CONTROL=1: the change has 200 files."""

# Known issue: For a held change to 12,000 files, the conflict list names the wrong file as contested and shows no text. [wrong answer]

from story import *

A, B = start("AB")
paths = [f"d/f{n:05}" for n in range(200 if CONTROL else 12_000)]
admin().land(*(ogv.create(path, "1\n2\n") for path in paths), message="Start")
old = admin().read_many(paths)
A.put(old[150], "a 2")
B.land(*(it.write("b\n2\n") for it in old))
[conflict] = conflicts()
lab.verdict(conflict.paths == [paths[150]], conflict.paths[:5], repr(conflict.text))
