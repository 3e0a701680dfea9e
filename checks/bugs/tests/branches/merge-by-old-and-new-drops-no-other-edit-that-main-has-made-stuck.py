"""On a branch, a decision by `old` and `new` drops no other author's edit that main has made stuck elsewhere in the file.

Harm: a landed edit that nobody decided against is in no tree and no conflict. The result only counts its lines as dropped.
Promise: python.md and http.md: `old` with `new` "keeps what the held edits do elsewhere". conflicts.md: no text is lost.
Steps: on a branch, Cy changes the top of a file. Dee then reads it, and changes its end. Main changes both lines.
Dee merges her own line by `old` and `new`.
Cause: edits that were made in turn are one `Stuck`. `decide_stuck` (repo/src/branch/decide.rs) settles all of its edits,
and the tree wins in every contested stretch that `old` does not touch.
CONTROL=1 has Dee read the file before Cy's change.
"""

from desk import *

ada = up()
create(ada, {"net.toml": "retries = 3\n" + numbers(8) + "timeout = 10\n"})
ada.start_branch("work", message="Work")
cy, dee = (agent(ada, name).on("work") for name in ("cy", "dee"))
early = dee.read("net.toml")
need(not cy.land(cy.read("net.toml").replace("= 3", "= 9"), message="Nine").held, "Cy's edit is held")
dee.latest()
file = early if CONTROL else dee.read("net.toml")
need(not dee.land(file.replace("= 10", "= 30"), message="Thirty").held, "Dee's edit is held")
file = ada.read("net.toml")
ada.land(file.replace("= 3", "= 5"), file.replace("= 10", "= 20"), message="Be patient")

dee.latest()
[conflict] = dee.conflicts()
try:
    done = dee.decide(dee.conflict(conflict.id), replace=("timeout = 20", "timeout = 25"))
except ogv.Error as error:
    verdict(error.code == "ambiguous", error)
got = tree(cy)["net.toml"]
sides = [side.text for it in cy.conflicts() for each in cy.conflict(it.id).contenders for side in each.sides]
verdict(
    any("retries = 9" in text for text in [got, *sides]),
    f"dropped: {[it.author for it in done.dropped]}; in conflicts: {sides};",
    got.splitlines(),
)
