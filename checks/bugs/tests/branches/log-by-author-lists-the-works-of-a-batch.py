"""A queue merges the branches of two agents, each with a label of its own, as one batch.
Right: the log of each author and label has just that agent's work, also within a path, of one file, and since a cut."""

from desk import *

ada = up()
since = create(ada, {"src/ann": "a\n", "src/bob": "b\n"}).token
new_key("ci")
for name in "ann", "bob":
    repo = agent(ada, name, labels={"run": name})
    repo.start_branch(name)
    repo.on(name).land(repo.on(name).read(f"src/{name}").append("more\n"), message=f"By {name}")
    ada.approve(name)
merged = cli("queue", "--once", "--as", "unit", "--key", ROOT / "ci.key", "--", "true")["merged"]
need(len(merged) == 2 and merged[0]["op"] == merged[1]["op"], merged)
wrong = {}
for name in "ann", "bob":
    for by in ("--author", name), ("--label", f"run={name}"):
        for within in (), ("src",), (f"src/{name}",), ("--from", since), ("--from", since, f"src/{name}"):
            found = [it["message"] for it in cli("log", *by, *within)["operations"] if it["paths"]]
            wrong |= {by + within: found} if found != [f"By {name}"] else {}
verdict(not wrong, wrong)
