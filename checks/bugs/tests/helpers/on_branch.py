"""Three authors on one branch, or with CONTROL=1 on main."""

from desk import *


def three_authors(main):
    """The name of their tree, and Ada's, Al's and Bob's clients there."""
    name = "main" if CONTROL else main.start_branch("b").name
    return name, *(it.on(name) for it in (main, agent(main, "al"), agent(main, "bob")))


def clash(main, text="1\n2\n3\n"):
    """Al rewrites line 2 of `f`, and Bob's rewrite is held. Gives the tree's name, Ada's and Al's clients, and the conflict."""
    create(main, {"f": text})
    name, ada, al, bob = three_authors(main)
    for who, edit in [(al, al.read("f").replace("2", "AL")), (bob, bob.read("f").replace("2", "BOB"))]:
        who.latest()
        who.land(edit, message="Edit")
    ada.latest()
    [conflict] = ada.conflicts()
    return name, ada, al, conflict
