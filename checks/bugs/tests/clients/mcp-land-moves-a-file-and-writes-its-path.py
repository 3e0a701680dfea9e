# Input: over MCP, one `land` moves `a` to `b`, and writes a new `a`.
# Wrong: the new text goes to `b`.
# Right: `b` has the old text and `a` the new, or the call is refused and changes nothing.
from desk import *

repo = up()
create(repo, {"a": "old\n"})
mcp = Mcp()
mcp("read", path="a")
changes = [{"path": "a", "move_to": "b"}, {"path": "a", "content": "shim\n"}]
said = mcp("land", changes=changes, message="Move, and leave a shim")
verdict(tree(repo) in ({"a": "shim\n", "b": "old\n"}, {"a": "old\n"}), tree(repo), said)
