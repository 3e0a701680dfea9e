# Input: two conversations share one `ogv mcp`. B finds a line by `search`, and A reads the file. B adds a function below it with an `edit`
# that has no version. A adds its own there with a `write`, and gives its version.
# Wrong: both say "Landed", and B's function is gone.
# Right: B's function stays.
import re

from desk import *

repo = up()
create(repo, {"util.py": "#\n#\nimport os\n"})
mcp = Mcp()
mcp("search", pattern="import")
version = re.search(r"version (v\w+)", mcp("read", path="util.py"))[1]
assert mcp("edit", path="util.py", old="os\n", new="os\ndef b(): pass\n", message="B").startswith("Landed")
answer = mcp(
    "write", path="util.py", content="#\n#\nimport os\ndef a(): pass\n", version=version, message="A"
)
files = tree(repo)
verdict("def b" in files["util.py"], repr(answer), files)
