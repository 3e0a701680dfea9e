"""A branch frees the path of main's `a`, and puts another file there. A decision would bring the first back: the drop of its move,
whose target main has taken, or the keep of an edit that has met its delete. The other file may come after the conflict was listed.
Wrong: the newer file leaves the tree for a conflict.
Right: it stays. The decision is refused, and lands once that file is moved."""

from desk import *

ada = up()
for case in ("moved", "listed-first", "deleted"):
    a, b, c = (f"{case}/{name}" for name in "abc")
    create(ada, {a: "first\n"})
    work = ada.on(ada.start_branch(case).name)
    first = work.read(a)
    if case == "deleted":
        work.land(first.delete(), message="Delete")
        choice = {"keep": work.land(first.append("more\n"), message="Edit").op}
    else:
        work.land(first.move(b), message="Move"), create(ada, {b: "main\n"})
        choice = {"drop": True}
    early = work.conflicts() or unset(f"nothing is held in {case}")
    create(work, {a: "second\n"})
    with contextlib.suppress(ogv.Error):
        work.decide((early if case == "listed-first" else work.conflicts())[0], **choice)
    if tree(work).get(a) != "second\n":
        verdict(False, case, tree(work))
    work.land(work.read(a).move(c), message="Make room")
    work.decide(work.conflicts()[0], **choice)
    if not tree(work)[a].startswith("first\n") or work.conflicts():
        verdict(False, case, tree(work), work.conflicts())
verdict(True)
