"""Eve's editor has a file open. Ada renames it, Eve syncs, the editor saves its buffer at the old path, and Eve lands.
Right: the tree does not get the file twice. `CONTROL=1` has Ada delete the file."""

from desk import *

ada = up()
create(ada, {"old.py": numbers(20)})
new_key("eve"), cli("clone", os.environ["OGV_URL"], "copy", who="eve")
file = ada.read("old.py")
ada.land(file.delete() if CONTROL else file.move("new.py"), message="Tidy up")
cli("sync", cwd=ROOT / "copy")
need(not (ROOT / "copy/old.py").exists(), "the sync left the file")
put("copy/old.py", numbers(20))
done = execute("land", "-m", "Eve's work", cwd=ROOT / "copy")
files = sorted(tree(ada))
verdict("old.py" not in files, "main has", files, "|", done.stdout + done.stderr)
