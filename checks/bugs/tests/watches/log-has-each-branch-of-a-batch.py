"""The queue merges two branches in one batch. The manual says that each then "has its own entry in the log".
Wrong: `log` has only "Merge 2 branches", and `log --grep` finds neither by its title. Right: it finds each.
`CONTROL=1` lets the queue merge them one at a time."""

# Known issue: Branches that the queue merges in one batch share one log entry, and `log --grep` cannot find them by title. [broken promise]

from desk import *

ada, titles = up(), {"one": "Round prices up (ticket 41)", "two": "Trim names (ticket 57)"}
create(ada, {"README": "Shop\n"})
bob, merged = ogv.connect(key=new_key("bob")), []
for name, title in titles.items():
    bob.start_branch(name)
    bob.on(name).land(ogv.create(f"{name}.py", "pass\n"), message=title)
    cli("approve", name)
    if CONTROL or name == "two":
        merged += cli("queue", "--as", "unit", "--once", "--", "true")["merged"]
need(len(merged) == 2, merged)
found = {it: len(cli("log", "--grep", it)["operations"]) for it in ("ticket 41", "ticket 57")}
verdict(all(found.values()), found, printed("log", "--oneline", "-3").decode())
