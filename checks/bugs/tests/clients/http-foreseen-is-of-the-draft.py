# Input: a program reads a conflict over HTTP. Bob adds a line beside the contested one. The program drafts its decision at the token that it read, and posts it.
# Wrong: the draft's `foreseen` says `held: false`, but its operations are stale. They are saved and held, and one conflict has become two.
# Right: `foreseen` is true of the operations that come with it, and a decision that no longer fits saves nothing (conflicts.md).
from desk import *

repo = up()
bob, web = agent(repo, "bob"), Http()
create(repo, {"f": "x = 1\n"})
file = repo.read("f")
bob.latest()
bob.land(bob.read("f").replace("1", "2"), message="First")
held = repo.land(file.replace("1", "3"), message="Second")
at = web("conflict", id=held.conflicts[0], after=held.token)[1]["token"]
after = held.token if CONTROL else bob.land(bob.read("f").append("y = 1\n"), message="More").token
status, draft = web(
    "drafts",
    {"message": "Keep", "change": [{"at": at, "decide": {"conflict": held.conflicts[0], "keep": held.op}}]},
    after=after,
)
if status != 200 or not draft["operations"]:
    verdict(status in (200, 409), draft)
outcome = web("operations", {"operations": web.sign(draft), "outcome": True})[1]["outcome"]
repo.latest()
foreseen, count = draft["foreseen"]["held"], len(repo.conflicts())
verdict(
    foreseen == outcome["held"] and count <= 1,
    "foreseen held:",
    foreseen,
    "held:",
    outcome["held"],
    "open conflicts:",
    count,
)
