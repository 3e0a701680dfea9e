"""A decision that is made on a branch, and merged."""

from desk import *


def keep_both(submits):
    """Ada keeps her line of main and Bob's of the branch. Gives the tree that has both, and her decision."""
    ada = up()
    create(ada, {"f": "a\nb\n"})
    ada.start_branch("b")
    bob = agent(ada, "bob").on("b")
    bob.land(bob.read("f").splice(1, 1, "bob\n"), message="Bob")
    ada.land(ada.read("f").splice(1, 1, "ada\n"), message="Ada")
    ada.latest()
    conflict, *_ = ada.on("b").conflicts() or unset("the branch has no conflict")
    decision = ada.on("b").decide(conflict, keep_all=True, message="Both")
    submits and ada.submit("b")
    where = ada if submits else ada.on("b")
    "bob" in where.read("f").text or unset("Bob's line was not kept")
    return where, decision


def held_authors(where):
    return [it.author for each in where.conflicts() for it in each.contenders if not it.in_tree]
