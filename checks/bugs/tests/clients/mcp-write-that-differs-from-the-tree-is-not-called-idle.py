"""The model reads a file, and Ada deletes it. To put it back, the model writes the text that it read.
Wrong: the answer is that the change leaves everything as it is, so the model takes the file to be there.
Right: the write lands, is held, or is refused with a word of the other change (mcp.md).
With CONTROL=1 Ada leaves the file alone.
"""

from desk import *

ada = up()
create(ada, {"f": numbers(3)})
mcp = Mcp()
mcp("read", path="f")
CONTROL or ada.land(ada.read("f").delete(), message="Delete")
said = mcp("write", path="f", content=numbers(3), message="Put it back")
verdict("leaves everything as it is" not in said or tree(ada).get("f") == numbers(3), said, tree(ada))
