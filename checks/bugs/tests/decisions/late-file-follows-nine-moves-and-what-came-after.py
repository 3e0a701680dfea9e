"""B's client reads `work/a`. A moves `work` to `done0`, makes `work` anew, and so on, nine times. A then moves `done0` on, or undoes
the ninth move. B adds `work/b`.
Right: it is beside the file that B had read, or waits in a conflict. CONTROL=1: there are eight moves."""

from story import *

A, *others = start("ABCD")
got = {}
for scene, B in zip(("on", "undone", "early"), others):
    files(**{f"{scene}/work/a": "first"})
    B.repo.latest(), B.repo.read(f"{scene}/work/a")
    for n in range(8 if CONTROL else 9):
        n and A.land(ogv.create(f"{scene}/work/a", "later\n", anew=True))
        last = A.land(ogv.move_directory(f"{scene}/work", f"{scene}/done{n}"))
        if scene == "early" and n == 1:
            A.land(ogv.move_directory(f"{scene}/done0", f"{scene}/final"))
    if scene == "on":
        A.land(ogv.move_directory(f"{scene}/done0", f"{scene}/final"))
    if scene == "undone":
        A.undo(last)["said"] and unset("the undo has left something")
    B.repo.land(ogv.create(f"{scene}/work/b", "b\n"), message="Add")
    right = f"{scene}/{'done0' if scene == 'undone' else 'final'}/b"
    paths = [path for path in tree() if path.startswith(scene) and path.endswith("/b")]
    if paths != [right] and (paths or not admin().conflicts(scene)):
        got[scene] = paths
lab.verdict(not got, got)
