"""After a tag, main adds an empty `new/__init__.py`, which is picked onto the release line. Main moves `lib/a.py` to `new`, and then
deletes `new/__init__.py`. That delete is picked too.
Wrong: the pick succeeds, and deletes `lib/__init__.py`. Right: it deletes `new/__init__.py`. CONTROL=1 leaves out the move."""

from desk import *

ada = up()
create(ada, {"lib/__init__.py": "", "lib/a.py": "a\n"})
ada.tag("v1"), ada.start_branch("release", from_tag="v1")
line = ada.on("release")
line.pick(create(ada, {"new/__init__.py": ""}).op)
CONTROL or ada.land(ada.read("lib/a.py").move("new/a.py"), message="Move")
delete = ada.land(ada.read("new/__init__.py").delete(), message="Delete")
status, _ = run("pick", delete.op, "--branch", "release")
verdict(set(tree(line)) == {"lib/__init__.py", "lib/a.py"}, status, tree(line))
