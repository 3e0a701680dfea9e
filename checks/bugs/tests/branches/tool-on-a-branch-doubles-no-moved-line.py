"""On a branch, `ogv decide --tool` leaves no line twice that both sides had only moved.

Harm: a call runs twice, the answer is a plain "Landed", and the merge takes that to main.
Promise: concepts.md and conflicts.md, rule 3: no decision doubles a line. branches.md: decisions follow main's rules.
Steps: two authors move `charge(card)` to different places on one branch. Someone decides with plain `git merge-file`.
Cause: `by_tool` (repo/src/branch/decide.rs) runs only `check_merge`. Main's `merge_with` also runs `check_moves`, and refuses.
CONTROL=1 does the same on main.
"""

from desk import *

STEPS = ["check(cart)", "reserve(cart)", "ship(cart)", "mail(user)", "log(order)", "close(order)"]
TOOL = 'git merge-file -p "$OURS" "$BASE" "$THEIRS" >"$MERGED"'


def charging_at(place):
    return "\n".join([*STEPS[:place], "charge(card)", *STEPS[place:], ""])


ada = up()
create(ada, {"order.py": charging_at(0)})
ada.start_branch("work", message="Work")
place = "main" if CONTROL else "work"
bob, cy = (agent(ada, name).on(place) for name in ("bob", "cy"))
first, second = bob.read("order.py"), cy.read("order.py")
bob.land(first.write(charging_at(2)), message="Charge once it is reserved")
held = cy.land(second.write(charging_at(5)), message="Charge last")
need(held.held, held)

done = execute("decide", held.conflicts[0], "--tool", TOOL, "--branch", place)
said, got = done.stdout + done.stderr, tree(bob)["order.py"]
need(done.returncode == 0 or "charge(card)" in said, said)
verdict(got.count("charge(card)") == 1, said, got.split())
