# Input: over MCP, a `move` of a file to `lib/`, and a `write` of `docs/`.
# Wrong: each makes a file with the directory's name.
# Right: both are refused, and a directory can still be moved to `lib/`.
from desk import *

repo = up()
create(repo, {"a.py": "a\n", "src/b.py": "b\n"})
mcp = Mcp()
answers = [
    mcp("move", path="a.py", to="lib/", message="Move"),
    mcp("write", path="docs/", content="text\n", message="Write"),
    mcp("move", path="src/", to="lib/", message="Move"),
]
files = tree(repo)
verdict(files == {"a.py": "a\n", "lib/b.py": "b\n"}, answers, files)
