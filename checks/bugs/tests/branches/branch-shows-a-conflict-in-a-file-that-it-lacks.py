"""Ada signs an edit of a file that her branch has created. The branch is closed, and she starts that name anew. Her edit is
then sent, and is held in a conflict, which `ogv conflicts --branch` lists.
Wrong: `ogv branch` shows no conflict and no need, and the branch is approved and tagged. Only `submit` is refused.
Right: "The branch cannot be approved, tested, tagged or submitted until someone decides that", and `ogv branch NAME` shows it.
With CONTROL=1 her edit is not sent."""

from desk import *

ada = up()
bob, _ = (ogv.connect(key=new_key(name)) for name in ("bob", "cy"))
ada.start_branch("fix")
hers = ada.on("fix")
hers.land(ogv.create("new", "1\n"), message="Add")
change = hers.sign(hers.read("new").append("2\n"), message="More")
ada.close_branch("fix")
ada.start_branch("fix")
bob.on("fix").land(ogv.create("other", "other\n"), message="Another try")
with contextlib.suppress(ogv.Error):
    CONTROL or hers.send(change)

listed, report = cli("conflicts", "--branch", "fix")["conflicts"], cli("branch", "fix")
done = [run(*it, who="cy")[0] for it in (["approve", "fix"], ["tag", "v1", "--branch", "fix"], ["submit", "fix"])]
right = bool(listed) == bool(report["needs"]) and all(bool(status) == bool(listed) for status in done)
verdict(right, len(listed), "conflict; needs", report["needs"], "approve, tag and submit gave", done)
