"""Ann's line lands and Bob's is held. Cy then deletes Ann's line. Di lists the conflict and keeps Ann.
Wrong: Ann's line is shown as in the tree, nobody is named for its removal, and the file ends with neither line.
Right: the conflict says that Cy has removed that line, or keeping Ann gives her line."""

from office import *

up()
ann, bob, cy, di = map(Who, ["ann", "bob", "cy", "di"])
ann.do(ogv.create("f", "top\nmode=off\nend\n"))
old = bob.read("f")
first = ann.do(old.splice(1, 2, "mode=low\n"))
bob.do(old.splice(1, 2, "mode=high\n"))
cy.do(cy.read("f").splice(1, 2, ""))
[conflict] = di.conflicts("f")
[hers] = [each for each in conflict.contenders if each.op == first.op]
told = not hers.in_tree or any(side.rewritten_by for side in hers.sides)
printed = subprocess.run([OGV, "conflicts"], capture_output=True, text=True).stdout
di.decide(conflict, keep=first.op)
verdict(
    told and "cy" in printed or "mode=low" in di.read("f").text,
    {"in_tree": hers.in_tree, "sides": hers.sides, "file": di.read("f").text},
)
