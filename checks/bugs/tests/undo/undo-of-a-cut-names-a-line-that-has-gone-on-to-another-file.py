"""A cuts a line and pastes it in a second edit. B moves it on to another file. The cut is undone, on main and on a branch.
Wrong: the line is in both files, and the result does not say so. Right: it is there once, or is quoted. CONTROL=1: B leaves it."""

from story import *

A, B, C = start("ABC")
for f, g, branch in (("f", "g", None), ("h", "i", "b")):
    files(**{f: "1 x 2 3 4", g: "5 6"})
    branch and A.repo.start_branch(branch)
    a, b = (it.repo.on(branch) if branch else it.repo for it in (A, B))

    def land(repo, texts):
        time.sleep(0.003)
        repo.latest()
        return repo.land(*(repo.read(path).write(lines(it)) for path, it in texts.items()), message="Edit").op

    cut = land(a, {f: "1 2 3 4"})
    land(a, {f: "1 2 3 4 x"})
    CONTROL or land(b, {f: "1 2 3 4", g: "5 x 6"})
    result = C.undo(cut, *(["--branch", branch] if branch else []))
    scene("error" not in result)
    a.latest()
    if (a.read(f).text + a.read(g).text).split().count("x") != 1 and '"x"' not in result["said"]:
        verdict(False, branch, result["said"])
verdict(True)
