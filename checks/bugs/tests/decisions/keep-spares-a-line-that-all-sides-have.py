"""Input: A and B both append after `close`. B is held. C then adds `flush` and a blank line above `close`, and rewrites A's lines. B is kept.
Wrong: `close` is gone, though the tree, B's side and A's side all had it, and nobody removed it.
Right: `close` is there once. CONTROL=1: C adds no blank line (`_`), so its diff does not take A's for it."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="open write close")
A.put(f, "open write close _ a1 a2 end")
held_op = B.put(f, "open write close b1")
C.put("f", f"open write flush {'' if os.environ.get('CONTROL') else '_'} close c1 end")
before = state()
D.decide("--keep", held_op)
verdict(text("f").split().count("close") == 1, before, "->")
