"""On a branch, an agent undoes Ada's work, and adds a line of its own to another file. Ada runs `undo --author bot --branch b`.
Wrong: only the agent's line goes. Its undo stays, so Ada's work is still gone, and the result says nothing of that.
Right: as on main, all of the agent's work is taken back, or the result lists what it left. `CONTROL=1` does it on main."""

# Known issue: On a branch, `undo --author` silently leaves that author's undos in place, so work they undid stays gone. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "f\n", "g": "g\n"})
where = "main" if CONTROL else "b"
CONTROL or c.client("ada").start_branch(where)
ada = c.client("ada").on(where)
hers = ada.land(ada.read("f").append("ada\n"), message="Ada's work")
before = tree(ada)
bot = c.agent("bot").on(where)
bot.undo(hers.op)
bot.land(bot.read("g").append("junk\n"), message="Junk")

status, undone = run("undo", "--author", "bot", "--branch", where, who="ada")
verdict(status or undone["left"] or tree(ada) == before, tree(ada), "left:", undone.get("left"))
