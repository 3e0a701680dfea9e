"""The host cancels an edit just as it is answered. Ada changes the file's first line. The model searches for
something else, which shows it only the third line, and then repeats its edit.
Wrong: its new line is there twice, though no answer ever showed it the first.
Right: a call that is repeated after a cancel applies once (mcp.md). A search is a read only "as far as it is shown".
With CONTROL=1 it does not search.
"""

from desk import *

ada = up()
create(ada, {"f": numbers(9)})
mcp = Mcp()
edit = {"path": "f", "old": "<8>\n", "new": "<8>\nnew\n", "message": "Add a line"}
mcp("read", path="f")
need(mcp("edit", **edit).startswith("Landed"), "the edit has not landed")
mcp.tell(method="notifications/cancelled", params={"requestId": mcp.id})
ada.latest()
ada.land(ada.read("f").replace("<0>", "ada"), message="Edit")
CONTROL or need("new" not in mcp("search", pattern="<2>"), "the search shows the edit")
said = mcp("edit", **edit)
verdict(tree(ada)["f"].count("new") == 1, said, tree(ada))
