"""The stale edits of B and C are held, and dropped. That is undone, and each is then asked for by the id that it is listed under.
Wrong: both have the undo's id. Right: each has an id that keeps its own lines."""

from story import *

A, B, C, D, E = start()
got = {}
for f in files(b="1 old 2", c="1 old 2"):
    A.put(f, "1 a 2")
    B.put(f, "1 b 2")
    C.put(f, "1 c 2")
    E.undo(D.decide("--drop", conflict=admin().conflicts(f.path)[0]))
    [conflict] = admin().conflicts(f.path)
    [wanted] = [each for each in conflict.contenders if any(it.text == f"{f.path}\n" for it in each.sides)]
    D.run("decide", conflict.id, "--keep", wanted.op, "--at", admin().latest())
    got[f.path] = text(f.path)
verdict(got == {"b": "1 b 2", "c": "1 c 2"}, got)
