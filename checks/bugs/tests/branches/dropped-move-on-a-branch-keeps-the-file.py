"""On a branch, Ada writes a new file, `draft`, and Bob moves it to `README`. Cy creates `README` on main. The conflict names Cy and Bob, and is decided with `--drop`.
Wrong: Ada's file is deleted. It is in neither the tree nor a conflict, and the result's `removed`, `dropped` and `left` are all empty.
Right: as on main, only Bob's move is dropped, or at least the result says whose lines have gone. `CONTROL=1` has all of them work on main."""


from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "f\n"})
where = "main" if CONTROL else "b"
CONTROL or c.client("ada").start_branch(where)
ada = c.client("ada").on(where)
ada.land(ogv.create("draft", "Ada's\nwork\n"), message="A draft")
bob = c.client("bob").on(where)
move = bob.sign(bob.read("draft").move("README"), message="Rename it")
CONTROL or bob.send(move)
c.client("cy").land(ogv.create("README", "Cy's\n"), message="Add")
CONTROL and (time.sleep(2.5), bob.send(move))

(conflict,) = cli("conflicts", "--branch", where, who="bob")["conflicts"]
result = cli("decide", conflict["id"], "--drop", "--branch", where, who="bob")
told = {key: result[key] for key in ("removed", "dropped", "left")}
is_told = any(it["author"] == "ada" for it in told["removed"] + told["dropped"])
verdict("Ada's\nwork\n" in tree(ada).values() or is_told, tree(ada), "open:", listed(ada), told)
