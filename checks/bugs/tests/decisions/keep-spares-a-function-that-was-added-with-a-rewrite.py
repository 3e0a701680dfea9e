"""A and B change one line, and B is held. In one land, C rewrites that line and adds a function below it. B is kept.
Right: the function stays, or the keep is refused. CONTROL=1: C makes the same two changes in two lands."""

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
