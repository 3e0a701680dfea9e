# Input: over MCP, an agent reads util/core.py, moves the directory util to lib, lists the tree, and writes a new util/core.py (a shim).
# Wrong: "Landed". No util/core.py is made. The shim replaces all of lib/core.py, and no conflict is opened.
# Right: lib/core.py keeps its text, and util/core.py is a new file (as after a move of the one file), or the write is refused.
from desk import *

CODE, SHIM = "def real():\n    return 1\n", "from lib.core import *\n"
repo = up()
create(repo, {"util/core.py": CODE, "util/other.py": "x = 1\n"})
mcp = Mcp()
mcp("read", path="util/core.py")
moves = [("util/core.py", "lib/core.py"), ("util/other.py", "lib/other.py")] if CONTROL else [("util", "lib")]
for path, to in moves:
    assert mcp("move", path=path, to=to, message="Rename the package").startswith("Landed")
assert mcp("list", recursive=True).split() == ["lib/core.py", "lib/other.py"]
answer = mcp("write", path="util/core.py", content=SHIM, message="Keep the old import working")
files = tree(repo)
verdict(files["lib/core.py"] == CODE, repr(answer), files, "conflicts:", len(repo.conflicts()))
