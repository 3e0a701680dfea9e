"""Bob approves a branch, and then rejects it. No rule holds it, and it is merged. Not knowing that, he approves it anew.
Wrong: that says `Approved` and saves nothing, so his last word is still the rejection. Right: he hears that it has been merged.
`CONTROL=1` leaves out the first approval."""

from desk import *

ada = up()
new_key("bob")
ada.start_branch("b"), create(ada.on("b"), {"f": "f\n"})
cli("diff", "--branch", "b", who="bob")
CONTROL or cli("approve", "b", who="bob")
cli("reject", "b", "-m", "It leaks", who="bob")
cli("submit", "b")
status, answer = run("approve", "b", "-m", "It does not leak after all", who="bob")
verdict(status == 1, status, answer)
