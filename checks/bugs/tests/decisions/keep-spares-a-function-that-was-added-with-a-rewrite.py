# Known issue: If someone rewrites a contested line and adds a function in the same edit, a keep of the other side removes that function too, though the listing says that added lines stay. Read `removed`, and undo the keep. [lost work]
"""Harm: lost work. Promise: "The rival's lines go, with any later rewrites of them that were shown. Lines that others have added beside or
between them stay" (conflicts.md, "Keeping one side"). The listing says that a keep spares "lines only added or moved here".
Steps: A and B change one line, and B is held. In one land, C rewrites that line and adds a function below it. B is kept.
Wrong: C's function is in neither the tree nor a conflict. Only the result tells, as "removed 5 lines". A branch does the same.
Right: the function stays, or the keep is refused. CONTROL=1: C makes the same two changes in two lands.
Cause: `inserts` and `trace_moves` (`edit/src/plan/decision.rs`) take a line for added only if its whole hunk removes nothing, and so does
`inserted` (`edit/src/deciding/newcomers.rs`). A diff makes one hunk of a rewrite and the lines right below it."""

from story import *

A, B, C, D = start("ABCD")
price = lambda factor: f"def price(x):\n    return x * {factor}\n"
tax = "\n\ndef tax(x):\n    return x // 5\n"

admin().land(ogv.create("f", price(1)), message="Start")
f = read("f")
A.land(f.write(price(2)))
held_edit = B.land(f.write(price(3)))
CONTROL and C.land(read("f").write(price(4)))
C.land(read("f").write(price(4) + tax))
scene(held() == price(3).split()[2:])
print(execute("conflicts", who="D").stdout)
result = D.run("decide", only_conflict().id, "--keep", held_edit, "--at", admin().latest())
verdict(tax in read("f").text, result.get("error") or result["removed"])
