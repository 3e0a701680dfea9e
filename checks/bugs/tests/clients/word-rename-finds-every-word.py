# Input: over MCP, `search` with `word` finds `count` just after a byte-order mark, between curly quotes and before an ellipsis. The model
# renames it with `all` and `word`.
# Wrong: "Landed", with no remark, but those places keep the old name. So the Python file no longer runs.
# Right: every place that the search found is renamed, and no part of a longer word.
from desk import *

files = {
    "a.py": "\ufeffcount = 1\nprint(count)\n",
    "b.md": "Set \u201ccount\u201d, or count\u2026\nThe count, and \u00e9count.\n",
}
up_with({path: text.encode() for path, text in files.items()})
mcp = Mcp()
need("count = 1" in mcp("search", pattern="count", word=True), "search")
print(
    mcp(
        "land",
        changes=[{"path": path, "old": "count", "new": "total", "all": True, "word": True} for path in files],
        message="Rename",
    )
)
got = [printed("cat", path).decode() for path in files]
print(ascii(got))
sys.exit(
    got != [text.replace("count", "total").replace("\u00e9total", "\u00e9count") for text in files.values()]
)
