"""Bob's change to `f` and `g` is held over a line of `g`. Ada deletes `f`, and makes a new file there.
Wrong: `/v1/conflicts` for the new file's id lists that change, which has nothing to do with it, while `/v1/file` counts none.
Right: both have none. With CONTROL=1 the new file is at another path."""

from desk import *

ada, http = up(), Http()
create(ada, {"f": "1\n", "g": "1\n"})
bob = agent(ada, "bob")
his = [bob.read(path).write("bob\n") for path in "fg"]
ada.land(ada.read("g").write("ada\n"), message="Hers")
need(bob.land(*his, message="His").held, "his change is not held")
ada.land(ada.read("f").delete(), message="Remove it")
path = "h" if CONTROL else "f"
create(ada, {path: "new\n"})
file = http("file", path=path, after=ada.latest())[1]
listed = http("conflicts", file=file["file"], at=file["token"])[1]["items"]
verdict(len(listed) == file["open_conflicts"], file["open_conflicts"], listed)
