"""After a tag, main moves src to lib, and gets a fix that edits a file and adds one. A pick puts both in src on a release line.
The fix turns out bad, so Ada runs `undo FIX --branch release`.
Wrong: it succeeds with nothing `left`, and takes back the edit, but the new file stays.
Right: it takes back all of the fix, is refused, or says so (conflicts.md). With CONTROL=1 main does not move the directory."""

from desk import *

main = up()
create(main, {"src/app": "run\n"})
main.tag("v1")
line = main.on(main.start_branch("release", from_tag="v1").name)
home = "src" if CONTROL else "lib"
CONTROL or main.land(ogv.move_directory("src", home), message="Move")
fix = main.land(ogv.create(f"{home}/plugin", "bad\n"), main.read(f"{home}/app").append("bad\n"), message="Fix")
line.pick(fix.op)
before = tree(line)
try:
    undo = line.undo(fix.op)
except ogv.Error as refusal:
    verdict(tree(line) == before, refusal)
verdict(tree(line) == {"src/app": "run\n"} or undo.left, tree(line), undo.left)
