# Input: two conversations share one `ogv mcp`, and give no version. Both read a file. One deletes a function. The other writes the file with one more line in that function.
# Wrong: both get "Landed", and the deleted function is back, with no conflict.
# Right: the second is refused or held. CONTROL=1 gives the versions.
import re

from desk import *

START = "import os\ndef unsafe():\n    one()\n    two()\nmain()\n"
repo = up()
create(repo, {"f": START})
mcp = Mcp()
versions = [re.search(r"version (v\w+)", mcp("read", path="f"))[1] for _ in range(2)]
texts = "import os\nmain()\n", START.replace("    two", "    log()\n    two")
answers = [
    mcp("write", path="f", content=text, message="m", **({"version": version} if CONTROL else {}))
    for text, version in zip(texts, versions)
]
assert answers[0].startswith("Landed"), answers
verdict("unsafe" not in tree(repo)["f"], [it[:40] for it in answers], tree(repo))
