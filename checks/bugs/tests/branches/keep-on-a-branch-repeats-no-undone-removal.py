"""A line whose removal was undone on a branch stays when a later conflict there is kept.

One node, and one author. On a branch, Ada changes line 2, deletes line 3, changes the last line, and then undoes the
delete. Main adds a line above line 2, and one at the end. She keeps the branch's side, and submits.

Wrong: line 3, which both main and the branch had, is gone from main.
Right: it stays.
CONTROL=1 has her undo the delete before she changes the last line.
"""

from desk import *

ada = up()
create(ada, {"f": "a\nb\nprecious\nd\ne\nf\n"})
ada.start_branch("b")
work = ada.on("b")
work.land(work.read("f").replace("b\n", "B\n"), message="B")
oops = work.land(work.read("f").replace("precious\n", ""), message="Oops")
CONTROL and work.undo(oops.op)
work.land(work.read("f").replace("f\n", "F\n"), message="F")
CONTROL or work.undo(oops.op)
work.read("f").text == "a\nB\nprecious\nd\ne\nF\n" or unset("the undo failed")

main = ada.read("f")
ada.land(main.splice(1, 1, "main 1\n"), main.append("main 2\n"), message="Main")
work.conflicts() or unset("the branch has no conflict")
while conflicts := work.conflicts():
    held = [it for it in conflicts[0].contenders if not it.in_tree]
    work.decide(conflicts[0], keep=held[-1].edit, message="Mine")
ada.submit("b")
text = ada.read("f").text
verdict("precious" in text, f"main has {text!r}")
