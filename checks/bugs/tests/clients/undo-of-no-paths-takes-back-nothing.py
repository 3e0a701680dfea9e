"""A program works out which files of a change to take back, finds none, and asks for an undo with `"paths": []`.
Wrong: HTTP and MCP take back the whole change, in every file.
Right: nothing is taken back. Python refuses the same call: "`paths` is empty".
`CONTROL=1` asks through Python."""

from desk import *

repo = up()
first, second = create(repo, {"by-http": "1\n"}), create(repo, {"by-mcp": "2\n"})
if CONTROL:
    with contextlib.suppress(ogv.Error):
        repo.undo(first.op, paths=[])
else:
    Http().land(undo={"op": first.op, "paths": []})
    Mcp()("undo", op=second.op, paths=[], message="Undo")
verdict(len(tree(repo)) == 2, "the tree has", tree(repo))
