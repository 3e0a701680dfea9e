"""`ogv resolve` refuses a tool's result that has new conflict markers, also in a file that has such lines already.

Harm: conflict markers land in everyone's tree, and the conflict is closed.
Promise: conflicts.md: with `run:`, a result that "has new conflict markers" is left open. concepts.md: a conflict is never markers.
Steps: a guide shows what a conflict looks like. Two authors change one other line of it. The bot's tool is a pipeline, which
loses the exit status of `git merge-file`.
Cause: `Versions::check_merge` (edit/src/deciding/lines.rs) allows as many markers as both sides have together, so each
marker that they share counts twice.
CONTROL=1 leaves the example out of the guide.
"""

from desk import *

EXAMPLE = "" if CONTROL else "<<<<<<< HEAD\nyours\n=======\ntheirs\n>>>>>>> main\n"
GUIDE = f"# Contributing\n\nWe need Python 3.9.\n\nA conflict looks like this:\n\n{EXAMPLE}"
TOOL = 'git merge-file -p "$OURS" "$BASE" "$THEIRS" | cat >"$MERGED"'

ada = up()
create(ada, {"CONTRIBUTING.md": GUIDE})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
first, second = bob.read("CONTRIBUTING.md"), cy.read("CONTRIBUTING.md")
bob.land(first.replace("3.9", "3.11"), message="3.11")
need(cy.land(second.replace("3.9", "3.12"), message="3.12").held, "the edit is not held")

done = execute("resolve", "--once", f"*.md=run:{TOOL}")
got = tree(ada)["CONTRIBUTING.md"]
verdict(got.count("<<<<<<<") == GUIDE.count("<<<<<<<"), done.stdout + done.stderr, got.splitlines())
