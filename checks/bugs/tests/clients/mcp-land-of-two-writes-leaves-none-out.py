"""The model reads `f` and `g`, and Ada deletes `f`. In one `land`, the model puts `f` back as it read it, and has `g` use it.
Wrong: the answer is only `Landed`, and the tree has the new `g` but no `f`.
Right: both land, or the call is held or refused, as the write of `f` alone is. With CONTROL=1 it is alone.
"""

from desk import *

ada = up()
create(ada, {"f": "helper\n", "g": "1\n"})
mcp = Mcp()
mcp("read", path="f"), mcp("read", path="g")
ada.land(ada.read("f").delete(), message="Delete")
changes = [{"path": "f", "content": "helper\n"}, {"path": "g", "content": "use f\n"}]
said = mcp("land", changes=changes[: 1 if CONTROL else 2], message="Put it back")
verdict("f" in tree(ada) or not said.startswith("Landed") or "deleted" in said, said, tree(ada))
