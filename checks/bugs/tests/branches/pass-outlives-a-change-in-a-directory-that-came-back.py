"""A branch moves `lib` into the protected `src` and back again, and edits `src/x`. It passes its test. Main then adds a file to `lib`.
Wrong: the merge is refused for want of a pass with `src` "as it is now", though that has not changed and gets nothing from `lib`.
Right: it is merged. CONTROL=1 leaves out the moves."""

from desk import *

ada = up()
create(ada, {"lib/a": "a\n", "src/x": "x\n"})
cli("protect", "src", "--approvals", 0, "--test", "unit")
ada.latest(), ada.start_branch("b")
work = ada.on("b")
for old, new in () if CONTROL else (("lib", "src/lib"), ("src/lib", "lib")):
    work.land(ogv.move_directory(old, new), message="Move")
work.land(work.read("src/x").append("more\n"), message="Edit")
cli("test", "b", "--as", "unit", "--", "true")
create(ada, {"lib/z": "z\n"})
set(tree(work)) == {"lib/a", "lib/z", "src/x"} or unset("the new file has followed the move")
status, said = run("submit", "b")
verdict(status == 0, said)
