"""B cuts a line, and pastes it elsewhere in a second edit, which is held. The cut is undone, and the paste is taken.
Wrong: the line is there once too often. Right: it is not, or the decision is refused. On main and on a branch, also beside an equal line."""

from story import *

A, B, C = start("ABC")
names = iter("fghijklm")
for branch in (None, "b"):
    for twin in ("", " x"):
        for how in ("--keep", "--all"):
            path = next(names)
            files(**{path: f"0 x 1 2 3 4 5{twin}"})
            on = ["--branch", f"{branch}-{path}"] if branch else []
            branch and A.repo.start_branch(on[1])
            a, b = (it.repo.on(on[1]) if branch else it.repo for it in (A, B))

            def now(repo, path=path):
                repo.latest()
                return repo.read(path)

            cut = b.land(now(b).write(lines(f"0 1 2 3 4 5{twin}")), message="Cut").op
            seen = now(b)
            a.land(now(a).write(lines(f"0 1 2 3 a 4 5{twin}")), message="Add")
            time.sleep(0.003)
            paste = b.land(seen.write(lines(f"0 1 2 3 x 4 5{twin}")), message="Paste")
            scene(paste.held and "error" not in C.undo(cut, *on))
            a.land(now(a).write(lines(f"c0 x c1 2 3 a 4 5{twin}")), message="Rewrite")
            choice = [how, paste.op] if how == "--keep" else [how]
            result = C.run("decide", paste.conflicts[0], *choice, *on, "--at", admin().latest())
            words = now(a).text.split()
            if words.count("x") != 1 + len(twin.split()) or "may have been moved" not in result.get(
                "error", "may have been moved"
            ):
                verdict(False, branch, how, words, result)
verdict(True)
