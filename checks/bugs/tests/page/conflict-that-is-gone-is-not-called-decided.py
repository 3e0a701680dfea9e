"""The page shows a conflict of a branch. Someone then undoes a side, or closes the branch, and a choice is made on the page.
Wrong: it says that the conflict was decided. Right: it says no more than is known."""

from page import *

A, B, C = start("ABC")
files(f="1 2 3")
page, said = Page(C), {}
for name in "undone", "closed":
    page.headers["Branch"] = name
    A.repo.latest(), A.repo.start_branch(name), B.repo.latest()
    hers, his = A.repo.on(name), B.repo.on(name)
    stale = his.read("f")
    hers.land(hers.read("f").replace("2", "a"), message="Hers")
    held = his.land(stale.replace("2", "b"), message="His")
    scene(held.held)
    shown = until(lambda: page.call("conflict", id=held.conflicts[0]).get("seen"), 30)
    shown or unset("the page does not show the conflict")
    his.undo(held.op) if name == "undone" else lab.cli("close", name)
    said[name] = str(page.call("decide", seen=shown, keep="tree", words="drop", message=""))
verdict(all(name in words and "was decided" not in words for name, words in said.items()), said)
