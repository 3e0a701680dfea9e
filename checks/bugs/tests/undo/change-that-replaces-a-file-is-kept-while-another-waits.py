# Input: B and C each replace `g` by a new file, and are held by A's edit. All is kept of B's, so its file waits for the path. D keeps C's. CONTROL=1: B's is dropped.
# Wrong: the decision is neither saved nor refused. Right: it is saved, or refused with a reason.
from story import *

A, B, C, D = start("ABCD")
[g] = files(g="1 2")
late = [it.repo.sign(g.delete(), ogv.create("g", lines(it.name)), message="Replace") for it in (B, C)]
A.put(g, "a 1 2")
ops = [who.repo.send(it).op for who, it in zip((B, C), late)]
of = lambda name: next(
    it
    for it in conflicts()
    if it.kind == "held_change" and any(each.author == name for each in it.contenders)
)
D.decide("--drop" if CONTROL else "--all", conflict=of("B"))
result = D.run("decide", of("C").id, "--keep", ops[1], "--at", admin().latest())
verdict("error" in result or result["saved"], result)
