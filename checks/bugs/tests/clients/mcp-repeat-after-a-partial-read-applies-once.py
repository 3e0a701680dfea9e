"""The host cancels an edit just as it is answered. Ada changes the file's first line. The model reads the first three lines,
with the `version` of its last read, as the tool asks. Then it repeats its edit.
Wrong: its new line is there twice, though no answer ever showed it the first.
Right: a repeat is a new call only if the model "has read all of one again" (mcp.md). With CONTROL=1 it gives no version.
"""

from desk import *

ada = up()
create(ada, {"f": numbers(9)})
mcp = Mcp()
edit = {"path": "f", "old": "<8>\n", "new": "<8>\nnew\n", "message": "Add a line"}
version = mcp("read", path="f").splitlines()[0].split()[-1]
need(mcp("edit", **edit).startswith("Landed"), "the edit has not landed")
mcp.tell(method="notifications/cancelled", params={"requestId": mcp.id})
ada.latest()
ada.land(ada.read("f").replace("<0>", "ada"), message="Edit")
shown = mcp("read", path="f", start=1, end=3, **({} if CONTROL else {"version": version}))
need("ada" in shown and "new" not in shown, shown)
said = mcp("edit", **edit)
verdict(tree(ada)["f"].count("new") == 1, said, tree(ada))
