# Input: Ada's held edit changes a contested line, and also adds a function far below. The decider replaces the contested line by a merge that has a `}` of its own.
# Wrong: the far function comes without its `}`, which was taken for the typed one. The conflict is closed, and the result is the same as with no loss. Python, MCP and HTTP alike.
# Right: a decision with old and new "keeps what the held edits do elsewhere" (python.md, mcp.md, http.md). CONTROL=1 types no line that the function has.
from desk import *

FUNCTION = "int helper() {\n  return 1;\n}\n"
MERGE = "if (slow) {\n  limit = 5;\n" + ("} // slow" if CONTROL else "}")
repo = up()
bob, mcp, web, paths = agent(repo, "bob"), Mcp(), Http(), ["python.c", "mcp.c", "http.c"]
create(repo, {path: "limit = 3;\n// a\n// b\n// helpers\n// end\n" for path in paths})
bob.latest()
for file in repo.read_many(paths):
    assert not bob.land(bob.read(file.path).replace("3;", "4;"), message="Four").held
    assert repo.land(
        file.replace("3;", "5;"), file.replace("// helpers\n", "// helpers\n" + FUNCTION), message="Five"
    ).held

[python], [by_mcp], [by_http] = (repo.conflicts(path) for path in paths)
result = repo.decide(python, replace=("limit = 4;", MERGE))
assert result.saved and not result.held
mcp("conflicts", id=by_mcp.id)
assert mcp("decide", id=by_mcp.id, old="limit = 4;", new=MERGE, message="Merge").startswith("Landed")
at = web("conflict", id=by_http.id, after=repo.token)[1]["token"]
assert (
    web.land(change=[{"at": at, "decide": {"conflict": by_http.id, "old": "limit = 4;", "new": MERGE}}])[1]
    == 200
)

files = tree(repo)
wrong = [path for path in paths if files[path] != f"{MERGE}\n// a\n// b\n// helpers\n{FUNCTION}// end\n"]
verdict(
    not wrong,
    wrong,
    repr(files["python.c"]),
    "told:",
    [(it.author, it.lines) for it in result.dropped],
    result.left,
)
