"""Bob moves a block within a file. Ann's removal of one of its lines is held. Bob decides by a merge that removes that line at its
new place, and his result lists nothing as dropped.
Wrong: Ann's `wait` says that it was dropped, though the tree has just what she asked for. Right: it names the merge by hand.
`CONTROL=1` has Bob change the line below instead."""

from clusterlab import *

c = Cluster(*ONE).as_default()
lines = [f"line {n}\n" for n in range(16)]
c.fill({"f": "".join(lines)})
ann, bob = c.client("ann"), c.client("bob")
hers, his = ann.read("f"), bob.read("f")
moved = "".join(lines[:4] + lines[8:] + lines[4:8])
bob.land(his.replace("line 6", "six") if CONTROL else his.write(moved), message="Move")
landed = ann.land(hers.replace("line 5\n", ""), message="Remove")
landed.held or unset("it is not held")
bob.latest()
conflict = bob.conflict(landed.conflicts[0])
decided = bob.decide(conflict, content=conflict.text.replace("line 5\n", ""))
"line 5\n" in tree(ann)["f"] and unset("the line is still there")
outcome = ann.wait(landed, timeout=60)
is_named = outcome.files[0].merged_in == decided.op and "dropped" not in outcome.files[0].reason
verdict(is_named, "the decision has dropped", decided.dropped, "and Ann is told", outcome.files)
