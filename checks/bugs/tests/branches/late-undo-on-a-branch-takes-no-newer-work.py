"""An undo on a branch that is sent over two seconds late displaces no newer work.

One node. Bob creates `notes` on a branch, and signs an undo of that. Ada adds a line to the file, and is told that it has
landed. Three seconds later Bob's undo is sent.

Wrong: it is taken. The file leaves the branch with Ada's line in it, and her edit is pushed into a conflict.
Right: her line stays, and the undo is refused or held, as a late delete of that file is.
CONTROL=1 has Bob sign a delete of the file instead.
"""

from desk import *

ada = up()
create(ada, {"f": "old\n"})
ada.start_branch("b")
created = agent(ada, "bob").on("b").land(ogv.create("notes", "bob\n"), message="Bob")
bob = Caller(os.environ["OGV_URL"], ROOT / "c/ca.pem", ROOT / "bob.key")
delete = {"change": [{"path": "notes", "at": created.token, "delete": True}]}
wish = delete if CONTROL else {"undo": {"op": created.op}}
draft = bob.answer("drafts", {"message": "Take it back", **wish}, branch="b", after=created.token)
post = {"operations": bob.signed(draft.get("operations") or unset(draft))}

ada.latest()
branch = ada.on("b")
branch.land(ogv.create("other", "other\n"), message="So that her edit is laid after his")
branch.land(branch.read("notes").append("ada\n"), message="Ada").held and unset("Ada's edit is held")
time.sleep(3)
told = bob.answer("operations", post).get("error", {}).get("message", "saved")
files = tree(branch)
held = [it.author for each in branch.conflicts() for it in each.contenders if not it.in_tree]
verdict("ada" in files.get("notes", ""), f"Bob was told: {told}; the branch has {files}, and holds edits of {held}")
