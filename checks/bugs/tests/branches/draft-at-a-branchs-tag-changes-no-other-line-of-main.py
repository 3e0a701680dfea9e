"""A release line has one more line at the top of `f`, and is tagged. A program reads `f` at the tag's token, and drafts a splice
of `limit` with that same token as its `at`.
Wrong: that lands on main, and replaces `secure`. Right: "a draft whose `at` is a tag of another branch" is refused (http.md).
CONTROL=1 uses the token of main's tag.
"""

from desk import *

ada, http = up(), Http()
create(ada, {"f": "limit = 1\nsecure = true\nend\n"})
of_main = ada.tag("v1")
ada.start_branch("line", from_tag="v1")
line = ada.on("line")
line.land(line.read("f").replace("limit", "# 1.1\nlimit"), message="Head")
at = of_main if CONTROL else line.tag("v1.1")
start = http("file", path="f", at=at)[1]["text"].splitlines().index("limit = 1")
http.land(change=[{"path": "f", "at": at, "splices": [{"start": start, "end": start + 1, "text": "limit = 5\n"}]}])
verdict("secure" in tree(ada)["f"], tree(ada))
