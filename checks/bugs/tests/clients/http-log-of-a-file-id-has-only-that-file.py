"""A program asks `/v1/log` and `/v1/conflicts` about one file, by its id.
Wrong: `file` is silently ignored, so it gets the whole repository's operations, and another file's conflict.
Right: "Where a call takes a file's `path` it also takes its id as `file`" (http.md), or else the call is refused.
`CONTROL=1` gives the path."""

from desk import *

repo = up()
own = create(repo, {"quiet": "q\n"})
create(repo, {"busy": "b\n"})
busy = repo.read("busy")
repo.land(busy.write("one\n"), message="One"), repo.land(busy.write("two\n"), message="Two")
http = Http()
which = {"path": "quiet"} if CONTROL else {"file": http("file", path="quiet", after=repo.token)[1]["file"]}
log, conflicts = (http(call, after=repo.token, **which)[1].get("items", []) for call in ("log", "conflicts"))
others = [it["message"] for it in log if it["op"] != own.op]
verdict(not others and not conflicts, f"other operations: {others}, conflicts: {len(conflicts)}")
