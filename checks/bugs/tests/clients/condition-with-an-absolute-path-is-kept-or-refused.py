"""A program tests a tree, and lands on the condition that `src` is unchanged. Bob has changed it meanwhile.
Wrong: if it names `src` by the folder that it tested in, or in another way that fits no file, the change lands with no word.
Right: it is not saved, or the path is refused, as one with `*` is.
CONTROL=1 names just `src`.
"""

from desk import *

ada = up()
create(ada, {"src/a.py": "def f(): pass\n"})
tested, bob = ada.latest(), agent(ada, "bob")
bob.land(bob.read("src/a.py").replace("f()", "g()"), message="Rename")

landed = []
ways = ["src"] if CONTROL else [ROOT / "build/src", "src\\a.py", "src/[ab].py", "{src,tests}"]
for number, path in enumerate(ways):
    with contextlib.suppress(ogv.Error):
        edit = ogv.create(f"use{number}.py", "f()\n")
        if ada.land(edit, message="Use it", if_unchanged=tested, within=[path]).saved:
            landed.append(path)
verdict(not landed, "it landed with", landed)
