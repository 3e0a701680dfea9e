"""A line that was undone on a branch stays out when a later conflict there is kept.

One node, and one author. On a branch, Ada changes line 2, adds `oops` below it, changes the last line, and then undoes
`oops`. Main adds a line beside each of her two changes. She keeps all, and submits.

Wrong: her side of the conflict has `oops` again, and so has main after the submit. Nothing says so.
Right: `oops` stays out.
CONTROL=1 has her undo it before she changes the last line.
"""

from desk import *

ada = up()
create(ada, {"f": "a\nb\nc\nd\ne\nf\n"})
ada.start_branch("b")
work = ada.on("b")
work.land(work.read("f").replace("b\n", "B\n"), message="B")
oops = work.land(work.read("f").splice(2, 2, "oops\n"), message="Oops")
CONTROL and work.undo(oops.op)
work.land(work.read("f").replace("f\n", "F\n"), message="F")
CONTROL or work.undo(oops.op)
work.read("f").text == "a\nB\nc\nd\ne\nF\n" or unset("the undo failed")

main = ada.read("f")
ada.land(main.splice(1, 1, "main 1\n"), main.append("main 2\n"), message="Main")
work.conflicts() or unset("the branch has no conflict")
while conflicts := work.conflicts():
    work.decide(conflicts[0], keep_all=True, message="Both")
ada.submit("b")
text = ada.read("f").text
verdict("oops" not in text and "B" in text and "F" in text, f"main has {text!r}")
