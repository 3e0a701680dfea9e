"""Al and Bob clash on a branch, and Ada lists that. Al rewrites his line. Ada keeps Bob's side, as she had listed it.
Wrong: the decision is saved, and says that it removed a line of Al's, which it did not. Bob is no longer a contender.
Right: "If its lines have changed since, nothing is saved and `landed.saved` is false" (python.md).
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
name, ada, al, conflict = clash(main)
al.latest()
al.land(al.read("f").replace("AL", "AL2"), message="Rewrite")
ada.latest()
try:
    result = ada.decide(conflict, keep="bob")
except ogv.Error as refusal:
    result = refusal
held = [it.author for each in ada.conflicts() for it in each.contenders if not it.in_tree]
verdict(held == ["bob"], held, result)
