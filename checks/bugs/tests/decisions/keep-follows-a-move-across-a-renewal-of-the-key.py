"""A cuts a line from `g` and pastes it into `f` in two changes, in either order, and A's key is renewed between them.
B's stale insertion at the paste is kept. Wrong: the line is in neither file. Right: it is there once. On main and on a branch.
CONTROL=1: it is not renewed."""

from story import *

B, C = start("BC")
for number, (branch, order) in enumerate((branch, order) for branch in (False, True) for order in (1, -1)):
    f, g, name = f"f{number}", f"g{number}", f"b{number}"
    files(**{f: "0 1 2", g: f"5 x{number} 6"})
    branch and B.repo.start_branch(name)
    mover = new_key(f"A{number}", "--expires", "1h")

    def writer(key, branch=branch, name=name):
        repo = ogv.connect(key=key)
        repo.latest()
        return repo.on(name) if branch else repo

    seen = writer(B.key).read(f)
    for half, (path, words) in enumerate([(g, "5 6"), (f, f"0 x{number} 1 2")][::order]):
        if half and not CONTROL:
            renew_key(f"A{number}")
        repo = writer(mover)
        repo.land(repo.read(path).write(lines(words)), message="Half")
    held = writer(B.key).land(seen.write(lines("0 b 1 2")), message="Late")
    on = ["--branch", name] if branch else []
    result = C.run("decide", held.conflicts[0], "--keep", held.op, *on, "--at", admin().latest())
    words = (writer(C.key).read(f).text + writer(C.key).read(g).text).split()
    if words.count(f"x{number}") != 1 or "may have been moved" not in result.get("error", ""):
        verdict(False, branch, order, words, result)
verdict(True)
