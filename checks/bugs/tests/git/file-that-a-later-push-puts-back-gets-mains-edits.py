"""Bob pushes the move of two files. His next push has them at their old paths too, one with an edit. Ada edits both on main.
Right: her edits stay at the old paths, as after one push, and as in Git. CONTROL=1 pushes once."""

from pushing import *

OLD = {name: numbers(9).replace("<", f"<{name}") for name in "ab"}
ada, bob = start(OLD), Clone("bob")
bob("mv", "a", "copy-a"), bob("mv", "b", "copy-b"), bob.commit({})
CONTROL or bob.push("HEAD:fix")
bob.commit(back := OLD | {"b": OLD["b"] + "Bob's\n"}), bob.push("HEAD:fix")
ada.land(*(ada.read(it).replace(f"<{it}2>", "Ada's") for it in OLD), message="Edit")
cli("submit", "fix")
wanted = {it: back[it].replace(f"<{it}2>", "Ada's") for it in OLD} | {f"copy-{it}": OLD[it] for it in OLD}
verdict(tree(ada) == wanted, tree(ada))
