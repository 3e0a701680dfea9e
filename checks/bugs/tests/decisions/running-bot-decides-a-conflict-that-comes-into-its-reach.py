"""A running `ogv resolve` decides a conflict whose file is restored, or is moved to where a rule applies.

Harm: the edit stays held for as long as the bot runs, although `--once` with the same rule decides it.
Promise: conflicts.md: "This bot decides routine conflicts", and `GLOB=all` "keeps every block".
Steps: while the bot runs, a file with a conflict is moved into its rule. Another has an edit held while it is deleted, and the
delete is undone. Then three later conflicts show that the bot is at work.
Cause: `Resolver::next_round` (repo/src/deciding/resolve.rs) wakes only for notices of edits that have just been held. A move or
a restore gives none.
CONTROL=1 starts the bot after the move and the undo.
"""

# Known issue: If a file with a conflict is restored, or moved into a rule, a running `ogv resolve` never decides it. So start the bot again. [broken promise]
from desk import *

ada = up()
bob, cy = agent(ada, "bob"), agent(ada, "cy")


def clash(path, deletes=False):
    """Gives Bob's last change."""
    create(ada, {path: "a\nz\n"})
    bob.latest(), cy.latest()
    stale = cy.read(path)
    last = bob.land(bob.read(path).splice(1, 1, "bob\n"), message="Bob")
    if deletes:
        last = bob.land(bob.read(path).delete(), message="Delete")
    cy.land(stale.splice(1, 1, "cy\n"), message="Cy")
    return last


def has_both(path):
    return {"bob", "cy"} <= set(tree(ada, path)[path].split())


def let_it_work(name):
    for path in (f"notes/{name}-{n}" for n in range(3)):
        clash(path)
        need(until(lambda: has_both(path), 60), "the bot decides nothing")


def start_bot():
    spawn(OGV, "resolve", "notes/**=all", stdout=subprocess.DEVNULL)


CONTROL or start_bot()
clash("drafts/moved")
delete = clash("notes/restored", deletes=True)
CONTROL or let_it_work("before")
bob.latest()
bob.land(bob.read("drafts/moved").move("notes/moved"), message="Move")
bob.undo(delete.op)
CONTROL and start_bot()
let_it_work("after")

paths = ("notes/moved", "notes/restored")
until(lambda: all(map(has_both, paths)), 10)
verdict(all(map(has_both, paths)), "open:", [it.path for it in ada.conflicts()])
