"""Ada's branch adds `docs/guide`, and an agent that may write only `docs` edits it there. Ada then renames `docs`, and submits.
Wrong: it is refused, as the agent "may not change manual/guide", a path that it never wrote.
Right: the branch is merged.
With CONTROL=1 the agent only creates the file."""

from desk import *

ada = up()
ada.start_branch("manual")
hers, its = ada.on("manual"), ogv.connect(key=new_key("scribe", "--agent", "--write", "docs")).on("manual")
(its if CONTROL else hers).land(ogv.create("docs/guide", "guide\n"), message="Add")
its.latest()
CONTROL or its.land(its.read("docs/guide").append("more\n"), message="Say more")
ada.latest()
hers.land(ogv.move_directory("docs", "manual"), message="Rename")
said = run("submit", "manual")
verdict("manual/guide" in tree(ada), said)
