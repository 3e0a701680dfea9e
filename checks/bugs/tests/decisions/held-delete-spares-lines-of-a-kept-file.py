"""Input: Bob edits `x` and creates three files, and undoes that. When that is imported he has lost `x` to Ada, and both changes are held.
Ada keeps all of the first, which joins one file to her own. She adds a line to another, and keeps all of the undo.
Right: those two have her lines, and not Bob's. The third is gone.
"""

from clusterlab import *

own, copy = start_apart("xy")
ada, bob = own.client("ada"), copy.client("bob")
old = bob.read("x")
ada.land(ogv.create("joined", "ada\n"), ada.read("x").append("ada\n"), message="ada")
new = [ogv.create(path, "bob\n") for path in ("joined", "edited", "untouched")]
his = bob.land(*new, old.append("bob\n"), message="bob")
bob.undo(his.op, message="undo")
meet(own, copy)
until(lambda: listed(ada) == [("held_change", ["bob"])] * 2, 60) or unset((tree(ada), listed(ada)))
for message in ("bob", "undo"):
    [conflict] = [it for it in ada.conflicts() if any(each.message == message for each in it.contenders)]
    ada.decide(conflict, keep_all=True)
    if message == "bob":
        ada.land(ada.read("edited").append("ada\n"), message="more")
left = {path: text.split() for path, text in tree(ada).items() if path not in ("x", "y")}
verdict(left == {"joined": ["ada"], "edited": ["ada"]}, tree(ada), listed(ada))
