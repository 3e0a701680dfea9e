# Input: README.md has "hello". Search over MCP and HTTP with name="readme" and pattern="hello", with and without ignore_case.
# Wrong: "Nothing found", and no items. The same name with no pattern finds the file.
# Right: a name with no wildcard matches in any case (search.md), so the line is found.
from desk import *

repo = up()
create(repo, {"README.md": "hello\n"})
mcp, web, name = Mcp(), Http(), "README" if CONTROL else "readme"
assert "README.md" in mcp("search", name=name) and web("search", name=name)[1]["items"]
answers = [mcp("search", name=name, pattern="hello", ignore_case=case) for case in (False, True)]
items = web("search", name=name, pattern="hello")[1]["items"]
verdict(all("hello" in answer for answer in answers) and bool(items), answers, len(items), "items over HTTP")
