"""Ada moves two files and deletes a third. Eve syncs, and her editor saves edited buffers at two of the old paths.
Right: each is refused until it is named. A new file at such a path lands, and so does the removal of Eve's own last line."""

from desk import *

ada, copy, wrong = up(), ROOT / "copy", {}
text = lambda name: "".join(f"{name} {n}\n" for n in range(20))
create(ada, {name: text(name) for name in ("moved", "deleted", "shim", "own")})
new_key("eve"), cli("clone", os.environ["OGV_URL"], copy, who="eve")
moves = (ada.read(name).move(f"lib/{name}") for name in ("moved", "shim"))
ada.land(*moves, ada.read("deleted").delete(), ada.read("own").write("use x\n" + text("own")), message="Tidy up")
cli("sync", cwd=copy)
for name in "moved", "deleted":
    put(copy / name, text(name) + "Eve's\n")
    refused, named = run("land", "-m", "Work", cwd=copy), run("land", "-m", "Meant", name, cwd=copy)
    if "takes back" not in str(refused) or named[0]:
        wrong[name] = refused, named
for name, new in ("shim", "from lib import *\n"), ("own", f"use x\n{text('own')}debug\n"), ("own", f"use x\n{text('own')}"):
    put(copy / name, new)
    status, said = run("land", "-m", "Work", cwd=copy)
    if status:
        wrong[name] = said
verdict(not wrong, wrong)
