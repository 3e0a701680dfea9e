"""On a branch, a decision by `old` and `new` settles the edit whose lines it merges, and no other author's.

Harm: an edit that nobody decided against leaves its conflict and is in no tree. The edit that was merged stays held.
Promise: mcp.md and python.md: `old` with `new` "records your merge of the contested lines, and keeps what the held edits do
elsewhere". conflicts.md: "A merge by hand closes only its own conflict", and no text is lost.
Steps: on a branch, Cy's edit is held at the top of a file, and Dee's at its end. Dee merges her own line by `old` and `new`.
The result only counts a held line of Cy's as dropped, and says to decide again.
Cause: a branch has one conflict for each file. For `Choice::Replace`, `decide_stuck` (repo/src/branch/decide.rs) always settles
the first stuck edit, wherever `old` stands, and the tree wins in that edit's contested lines.
CONTROL=1 does the same on main.
"""

from desk import *

ada = up()
create(ada, {"net.toml": "retries = 3\n" + numbers(8) + "timeout = 10\n"})
ada.start_branch("work", message="Work")
bob, cy, dee = (agent(ada, name).on("main" if CONTROL else "work") for name in ("bob", "cy", "dee"))
first, second, third = (each.read("net.toml") for each in (bob, cy, dee))
bob.land(first.replace("= 3", "= 5"), first.replace("= 10", "= 20"), message="Be patient")
need(cy.land(second.replace("= 3", "= 9"), message="Nine").held, "Cy's edit is not held")
time.sleep(1.1)  # A later second, so that Cy's is the first.
held = dee.land(third.replace("= 10", "= 30"), message="Thirty")
need(held.held, held)

done = dee.decide(dee.conflict(held.conflicts[0]), replace=("timeout = 20", "timeout = 25"))
got = tree(bob)["net.toml"]
sides = [side for it in bob.conflicts() for each in bob.conflict(it.id).contenders for side in each.sides]
verdict(
    any("retries = 9" in text for text in [got, *(side.text for side in sides)]),
    f"dropped: {[it.author for it in done.dropped]}; in conflicts: {[side.text for side in sides]};",
    got.splitlines(),
)
