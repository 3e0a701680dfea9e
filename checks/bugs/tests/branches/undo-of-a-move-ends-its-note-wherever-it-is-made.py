"""A directory's move is undone as one of several merged works, and on a release line.
On another branch, the undo of main's move is itself undone. A file has been added to the directory each time.
Wrong: that file stays behind. Right: all the directory's files stay together."""

from desk import *

ada, found = up(), {}
for case in "merged", "line", "redone":
    create(ada, {f"{case}/src/a": "a\n", f"{case}/src/b": "b\n"})
    case == "line" or ada.start_branch(case)
    mover = ada.on(case) if case == "merged" else ada
    move = mover.land(ogv.move_directory(f"{case}/src", f"{case}/lib"), message="Move")
    mover.land(mover.read(f"{case}/lib/a").append("more\n"), message="More")
    case == "merged" and ada.submit(case)
    create(ada, {f"{case}/lib/c": "c\n"})
    case == "line" and (ada.tag("v1"), ada.start_branch(case, from_tag="v1"))
    where = "main" if case == "merged" else case
    undo = cli("undo", move.op, "--branch", where)
    case == "redone" and cli("undo", undo["op"], "--branch", where)
    found[case] = sorted(it.split("/", 1)[1] for it in tree(ada.on(case) if case in ("line", "redone") else ada, case))
right = {case: [f"{'lib' if case == 'redone' else 'src'}/{it}" for it in "abc"] for case in found}
verdict(found == right, found)
