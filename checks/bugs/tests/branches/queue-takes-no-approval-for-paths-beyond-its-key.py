"""`docs` is protected, and a queue runs for the whole tree. An agent that may only work on branches changes `deploy/run` and
`docs/guide`. An agent that may write only `docs` approves.
Wrong: the queue merges it, so two keys that may not write `deploy/run` on main have changed it.
Right: it waits for an approval that counts for `deploy/run`, as it does if the branch leaves `docs` alone.
With CONTROL=1 it does."""

from desk import *

ada = up()
create(ada, {"docs/guide": "guide\n", "deploy/run": "safe\n"})
cli("protect", "docs")
author = ogv.connect(key=new_key("author", "--agent", "--branches-only"))
scribe = ogv.connect(key=new_key("scribe", "--agent", "--write", "docs"))
author.start_branch("fix")
work = author.on("fix")
work.land(work.read("deploy/run").write("unsafe\n"), message="Change")
CONTROL or work.land(work.read("docs/guide").append("more\n"), message="Say more")
scribe.approve("fix")
said = cli("queue", "--once", "--as", "unit", "--", "true")
verdict(tree(ada)["deploy/run"] == "safe\n", said, tree(ada))
