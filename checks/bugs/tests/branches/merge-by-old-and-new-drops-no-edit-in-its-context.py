"""On a branch, a decision by `old` and `new` settles the edit whose lines it changes, and not one in its unchanged context.

Harm: an edit that nobody decided against leaves its conflict and is in no tree. The edit that was merged stays held.
Promise: python.md and http.md: `old` with `new` keeps what the held edits do elsewhere. conflicts.md: "A merge by hand closes
only its own conflict", and no text is lost.
Steps: on a branch, Cy's edit of `retries` is held, and Dee's of the `timeout` below it. That line stands twice in the file,
so Dee's `old` must take in the line above, which `new` repeats. The result counts a line of Cy's as dropped.
Cause: `contesting` (repo/src/branch/decide.rs) goes by all lines of `old`, and not by those in which `new` differs.
Of several edits that overlap them it takes the first.
CONTROL=1 does the same on main.
"""

from desk import *


def config(retries, timeout):
    return f"[upload]\nretries = {retries}\n\ntimeout = {timeout}\n\n[download]\nretries = 1\n\ntimeout = 20\n"


ada = up()
create(ada, {"net.toml": config(3, 10)})
ada.start_branch("work", message="Work")
bob, cy, dee = (agent(ada, name).on("main" if CONTROL else "work") for name in ("bob", "cy", "dee"))
first, second, third = (each.read("net.toml") for each in (bob, cy, dee))
bob.land(first.write(config(5, 20)), message="Be patient")
need(cy.land(second.write(config(9, 10)), message="Nine").held, "Cy's edit is not held")
time.sleep(1.1)  # A later second, so that Cy's is the first.
held = dee.land(third.write(config(3, 30)), message="Thirty")
need(held.held, held)

old = "retries = 5\n\ntimeout = 20\n"
try:
    done = dee.decide(dee.conflict(held.conflicts[0]), replace=(old, old.replace("20", "25")))
except ogv.Error as error:
    verdict(error.code == "ambiguous", error)
got = tree(bob)["net.toml"]
sides = [side.text for it in bob.conflicts() for each in bob.conflict(it.id).contenders for side in each.sides]
verdict(
    any("retries = 9" in text for text in [got, *sides]),
    f"dropped: {[it.author for it in done.dropped]}; in conflicts: {sides};",
    got.splitlines(),
)
