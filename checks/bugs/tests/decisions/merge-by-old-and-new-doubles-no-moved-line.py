"""A decision by `old` and `new` leaves no line twice that both sides had only moved, on main or on a branch.

Harm: a call runs twice, and the answer is "Landed" and does not say so. `--all` and `--tool` refuse the same result.
Promise: concepts.md: a decision "never doubles a line".
Steps: two authors move `charge(card)` to different places. Over MCP, an agent settles for the tree's place, and adds a line there.
Cause: `Decision::Amend` (edit/src/deciding) and `OnClash::Amended` (edit/src/branch/sides.rs) take the held edit's paste as
something that it does elsewhere. Neither counts the lines afterwards, as a keep does, or runs `check_moves`.
CONTROL=1 gives the same merge as `content`.
"""

from desk import *

STEPS = ["check(cart)", "reserve(cart)", "ship(cart)", "mail(user)", "log(order)", "close(order)"]
OLD, NEW = "charge(card)\n", "charge(card)\nreceipt(card)\n"


def charging_at(place):
    return "\n".join([*STEPS[:place], "charge(card)", *STEPS[place:], ""])


ada = up()
create(ada, {"order.py": charging_at(0)})
ada.start_branch("work", message="Work")
agents, results = [agent(ada, name) for name in ("bob", "cy")], {}
for place in ("work", "main"):
    bob, cy = (it.on(place) for it in agents)
    first, second = bob.read("order.py"), cy.read("order.py")
    bob.land(first.write(charging_at(2)), message="Charge once it is reserved")
    held = cy.land(second.write(charging_at(5)), message="Charge last")
    need(held.held, held)

    mcp = Mcp("--branch", place)
    mcp("conflicts", id=held.conflicts[0])
    mcp("read", path="order.py")
    merge = {"content": charging_at(2).replace(OLD, NEW)} if CONTROL else {"old": OLD, "new": NEW}
    said = mcp("decide", id=held.conflicts[0], message="Charge early, with a receipt", **merge)
    need(said.startswith("Landed") or "charge(card)" in said, said)
    results[place] = said, tree(bob)["order.py"].split()
verdict(all(lines.count("charge(card)") == 1 for _, lines in results.values()), results)
