"""A release line starts from v1.0. Main gets a feature, the line is tagged v1.0.1, main gets another and is tagged v1.1.
Wrong: `log --from v1.0.1 --to v1.1` lacks the first feature, which v1.0.1 does not have, as `diff` shows.
Right: it lists both, or it is refused. `CONTROL=1` starts from v1.0."""

# Known issue: `log --from` a release line's tag omits main's changes made between the start of that line and the tag. [wrong answer]

from desk import *

ada = up()
create(ada, {"core.txt": "core\n"})
cli("tag", "v1.0")
cli("branch", "release/1.0", "--from", "v1.0")
ada.land(ogv.create("search.txt", "search\n"), message="Add search")
fix = ada.land(ada.read("core.txt").append("mended\n"), message="Mend the core")
cli("pick", fix.op, "--branch", "release/1.0")
cli("tag", "v1.0.1", "--branch", "release/1.0")
ada.land(ogv.create("export.txt", "export\n"), message="Add export")
cli("tag", "v1.1")
need(run("cat", "search.txt", "--at", "v1.0.1")[0], "the release line has the feature")

status, log = run("log", "--from", "v1.0" if CONTROL else "v1.0.1", "--to", "v1.1")
status and verdict(not CONTROL, "refused:", log)
messages = [it["message"] for it in log["operations"]]
verdict({"Add search", "Add export"} <= set(messages), messages)
