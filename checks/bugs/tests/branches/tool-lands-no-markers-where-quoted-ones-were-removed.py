"""On a branch, a tool's result with new conflict markers is refused, also if one side has removed some that the file quoted.

Harm: conflict markers land in the tree, and the conflict is closed.
Promise: concepts.md: a conflict is never markers. branches.md: decisions follow main's rules.
Steps: a guide shows what a conflict looks like. Two authors change one other line of it, and one also removes the example.
The tool is a pipeline, which loses the exit status of `git merge-file`.
Cause: `Versions::check_merge` (edit/src/deciding/lines.rs) allows `ours + theirs - min(base, ours, theirs)` markers. So those
that one side has removed still count for the other. A merge has only `ours + theirs - base`.
CONTROL=1 does the same on main.
"""

from desk import *

GUIDE = "# Contributing\n\nWe need Python 3.9.\n\nRun the tests.\nKeep changes small.\n\n"
EXAMPLE = "A conflict looks like this:\n\n<<<<<<< HEAD\nyours\n=======\ntheirs\n>>>>>>> main\n"
TOOL = 'git merge-file -p "$OURS" "$BASE" "$THEIRS" | cat >"$MERGED"'

ada = up()
create(ada, {"CONTRIBUTING.md": GUIDE + EXAMPLE})
ada.start_branch("work", message="Work")
place = "main" if CONTROL else "work"
bob, cy = (agent(ada, name).on(place) for name in ("bob", "cy"))
first, second = bob.read("CONTRIBUTING.md"), cy.read("CONTRIBUTING.md")
bob.land(first.write(GUIDE.replace("3.9", "3.11")), message="3.11, and no example")
held = cy.land(second.replace("3.9", "3.12"), message="3.12")
need(held.held, held)

done = execute("decide", held.conflicts[0], "--tool", TOOL, "--branch", place)
said, got = done.stdout + done.stderr, tree(bob)["CONTRIBUTING.md"]
need(done.returncode == 0 or "markers" in said, said)
verdict("<<<<<<<" not in got, said, got.splitlines())
