"""Input: the admin has the agents `fixer` and `lead`, and `lead` may grant. `lead` makes a key named `fixer`, and writes a line with it.
The bug was: blame gives the line to "fixer", agent of admin, just as it does the real one's. `undo --author fixer` takes the work of both.
Right: the grant is refused, as one with a person's name is: an agent may not take the name of a key that it has not granted."""

from guards import *

cluster = Cluster()
cluster.key("fixer", "--agent").save(edits(create("real", "text\n")))
cluster.key("lead", "--agent", "--can-grant")
if run("key", "new", f"{ROOT}/other.key", "--name", "fixer", "--agent", who="lead")[0]:
    verdict(True, "refused")
Key(cluster, f"{ROOT}/other.key").save(edits(create("forged", "text\n")))
credits = [
    {field: cli("blame", path)["lines"][0][field] for field in ("author", "kind", "sponsor")}
    for path in ("real", "forged")
]
undone = [it["path"] for it in cli("undo", "--author", "fixer", "--dry-run")["files"]]
verdict(credits[0] != credits[1], f"blame: {credits}; undo --author fixer would take {undone}")
