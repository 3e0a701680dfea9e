"""A program works out which paths to take back, finds none, and posts an undo with `"paths": []`.
Wrong: the draft takes back every path. Right: it is refused, as in Python."""

from stress import *

(node,) = up()
op = ogv.connect().land(ogv.create("a", "line\n"), message="Add").op
answer = Http(node, new_key("ada")).call("drafts", {"message": "Undo", "undo": {"op": op, "paths": []}})
verdict("`paths` is empty" in str(answer.get("error")), answer)
