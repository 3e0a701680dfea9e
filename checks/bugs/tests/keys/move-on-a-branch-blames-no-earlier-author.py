"""On Ada's branch, an agent that may write only `docs` edits `docs/guide`. Ada, who may write anything, then renames `docs` to
`manual` there, and submits.
Wrong: it is refused, as 'its author "scribe" may not change "manual/guide"', a path that the agent never wrote. Both steps land on main.
Right: each author "may write what it has changed" (formats.md), so the branch is merged.
With CONTROL=1 Ada makes the edit herself."""

from desk import *

ada = up()
create(ada, {"docs/guide": "guide\n"})
ada.start_branch("manual")
scribe = ogv.connect(key=new_key("scribe", "--agent", "--write", "docs"))
work = (ada if CONTROL else scribe).on("manual")
work.land(work.read("docs/guide").append("more\n"), message="Say more")
ada.latest()
ada.on("manual").land(ogv.move_directory("docs", "manual"), message="Rename")
status, said = run("submit", "manual")
verdict(tree(ada) == {"manual/guide": "guide\nmore\n"}, status, said)
