"""Input: regional placement, and a cut. Bob edits `x` and creates three files, and undoes that. At the heal he has lost `x` to Ada, and both changes are held.
Ada keeps all of the first, which joins one file to her own. She adds a line to another, and keeps all of the undo.
Right: those two have her lines, and not Bob's. The third is gone.
"""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"x": "old\n", "y": "old\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
old = bob.read("x")
c.admin("cut", "west")
until_apart(ada, bob)
ada.land(ogv.create("joined", "ada\n"), ada.read("x").append("ada\n"), message="ada")
# The deepest change to several files wins at the heal, and each second adds one. Bob's undo may reach two.
for _ in range(2):
    time.sleep(1.1)
    ada.land(*(ada.read(path).append("more\n") for path in "xy"), message="more")
new = [ogv.create(path, "bob\n") for path in ("joined", "edited", "untouched")]
his = bob.land(*new, old.append("bob\n"), message="bob")
bob.undo(his.op, message="undo")
c.admin("heal")
until_healed(ada, bob)
until(lambda: listed(ada) == [("held_change", ["bob"])] * 2, 60) or unset((tree(ada), listed(ada)))
for message in ("bob", "undo"):
    [conflict] = [it for it in ada.conflicts() if any(each.message == message for each in it.contenders)]
    ada.decide(conflict, keep_all=True)
    if message == "bob":
        ada.land(ada.read("edited").append("ada\n"), message="more")
left = {path: text.split() for path, text in tree(ada).items() if path not in ("x", "y")}
verdict(left == {"joined": ["ada"], "edited": ["ada"]}, tree(ada), listed(ada))
