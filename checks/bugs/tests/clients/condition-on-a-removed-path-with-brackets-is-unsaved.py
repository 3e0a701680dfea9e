"""A program tests a tree, and lands on the condition that `app/[id]` is unchanged. Bob has renamed that directory meanwhile.
Wrong: the land raises, and calls the path a pattern, so the loop of python.md ends there.
Right: the change is not `saved`. `CONTROL=1` has a name without brackets."""

from desk import *

ada, path = up(), "app/id" if CONTROL else "app/[id]"
create(ada, {f"{path}/page": "page\n", "f": "1\n"})
bob, tested = agent(ada, "bob"), ada.latest()
edit = ada.read("f").write("2\n")
bob.land(bob.read(f"{path}/page").move("app/slug/page"), message="Rename")
ada.latest()
try:
    landed = ada.land(edit, message="Tested", if_unchanged=tested, within=[path])
except ogv.Error as error:
    verdict(False, error)
verdict(not landed.saved, landed)
