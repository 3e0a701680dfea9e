"""An agent with the label `run=7` lands a change on a branch, which Ada submits.
Wrong: `log --author bot --since 1h` and `log --label run=7` list nothing, though blame gives the line to the agent, and `undo --author bot --since 1h` takes it back.
The branch's own log is refused once it is merged. Right: that undo takes back "only the part of that work which `log --since` lists", so the log has the work or its merge.
`CONTROL=1` has the agent land on main."""

# Known issue: `log --author` and `log --label` miss work merged from a branch that someone else submitted, though `undo --author` takes it back. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "old\n"})
ada, bot = c.client("ada"), c.agent("bot", labels={"run": "7"})
CONTROL or bot.start_branch("b")
work = bot.on("main" if CONTROL else "b")
work.land(work.read("f").append("bot\n"), message="The agent's work")
CONTROL or ada.submit("b")

by_author = "--author", "bot", "--since", "1h"
logs = [[it["message"] for it in cli("log", *by)["operations"] if it["paths"]] for by in (by_author, ("--label", "run=7"))]
removed = [(it["author"], it["lines"]) for it in cli("undo", *by_author, "--dry-run")["removed"]]
removed or unset("the undo finds nothing")
verdict(all(logs), "by author and by label the log lists", logs, "and the undo would remove", removed)
