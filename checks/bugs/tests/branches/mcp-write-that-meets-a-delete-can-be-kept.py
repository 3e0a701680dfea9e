"""An agent reads a file on its branch. Ada deletes it on main. The agent writes it, and tries to keep its side.
Wrong: the conflict is of kind `name`, with one contender that "was made on a version that is not known". The keep is refused.
Right: it shows the delete and the edit, and keeping the edit restores the file (conflicts.md).
CONTROL=1 makes the same change with `edit`.
"""

from desk import *

ada = up()
create(ada, {"f": "1\n2\n3\n"})
mcp = Mcp()
mcp("switch", name="work", create=True)
mcp("read", path="f")
ada.land(ada.read("f").delete(), message="Unused")
if CONTROL:
    held = mcp("edit", path="f", old="2", new="two", message="Spell it")
else:
    held = mcp("write", path="f", content="1\ntwo\n3\n", message="Spell it")
need(held.startswith("Held"), held)

shown = mcp("conflicts")
answer = mcp("decide", id=shown.split()[1], keep="ada-mcp", message="It is used")
verdict(tree(ada.on("work")) == {"f": "1\ntwo\n3\n"}, shown, answer)
