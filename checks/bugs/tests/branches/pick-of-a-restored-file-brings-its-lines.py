"""After a tag, main gets a fix that adds a file. The fix is undone, and then redone. Ada picks the redo onto a release line.
Wrong: the pick succeeds, and the file is empty there. Right: it has its lines (branches.md).
With CONTROL=1 she picks the first fix."""

from desk import *

main = up()
create(main, {"app.py": "run()\n"})
main.tag("v1")
line = main.on(main.start_branch("release", from_tag="v1").name)
edits = ogv.create("checks.py", "check()\n"), main.read("app.py").splice(0, 0, "import checks\n")
fix = main.land(*edits, message="Fix")
redo = main.undo(main.undo(fix.op).op)
picked = line.pick(fix.op if CONTROL else redo.op)
verdict(tree(line) == tree(main), tree(line), picked.left)
