# Input: over MCP an agent reads util.py. Bob moves it to lib/util.py. The agent lists the tree, sees that util.py is free, and writes a shim there.
# Wrong: "Landed". No util.py is made. The shim replaces all of lib/util.py, and no conflict is opened.
# Right: lib/util.py keeps its text, and util.py is a new file, or the write is refused. CONTROL=1 also tries to `read` util.py after the move, which is enough.
from desk import *

CODE = "def real():\n    return 1\n"
repo = up()
bob, mcp = agent(repo, "bob"), Mcp()
create(repo, {"util.py": CODE})
mcp("read", path="util.py")
bob.latest()
assert not bob.land(bob.read("util.py").move("lib/util.py"), message="Move").held
assert mcp("list", recursive=True).split() == ["lib/util.py"]
CONTROL and mcp("read", path="util.py")
answer = mcp(
    "write", path="util.py", content="from lib.util import *\n", message="Keep the old import working"
)
files = tree(repo)
verdict(files["lib/util.py"] == CODE, repr(answer), files, "conflicts:", len(repo.conflicts()))
