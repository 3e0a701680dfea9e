# Known issue: If main rewrites the lines on both sides of a branch's entry in a list, that entry is stuck in a conflict. Decide it with `--all`. [broken promise]
"""Broken promise: a list's entry on a branch is stuck in a conflict if main rewrites or removes the lines on both sides of it.

The same entry lands if it is sent to main. With a protected path, most changelog entries come on branches, and a `git push` to main
goes by way of one. The branch then waits, and its approval lapses with the mending. In the replay of a real project, one tidying of
the changelog stopped an approved branch in the queue. Its conflict listed 11 authors as rivals, most of whom had only added entries.

Promise (docs/conflicts.md, "Lists that everyone adds to"): an entry "conflicts with nothing. It lands however old its author's copy
is, whatever others have done to the lines around it". "No edit of a list's lines holds an entry."
docs/branches.md names no exception for lists, though it says in general that a change of a line's neighbours is a conflict.

Steps: Bob's branch adds an item between two others. Main changes the bullets of both. CONTROL=1 has Bob land on main.

Cause: `Sheet::places` (edit/src/branch) places an entry by the line above it or below it, and gives up if both are gone."""

from desk import *

ada = up()
create(ada, {".ogvrules": "NEWS=all\n", "NEWS": "Unreleased\n\n- a\n- b\n\n1.0\n"})
bob = agent(ada, "bob")
CONTROL or bob.start_branch("news", message="News")
work = bob if CONTROL else bob.on("news")
entry = work.read("NEWS").splice(3, 3, "- Bob's\n")
CONTROL or work.land(entry, message="News")
ada.land(ada.read("NEWS").replace("- a\n- b\n", "* a\n* b\n"), message="Other bullets")

said = work.land(entry, message="News").held if CONTROL else run("submit", "news")
news = tree(ada)["NEWS"]
verdict(news.count("Bob's") == 1, repr(news), said)
