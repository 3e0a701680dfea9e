"""On a branch, Bob changes three files, and some of his edits are stuck. Someone decides those.
Right: the rest goes with them only if all are dropped, the change was meant whole and never stood, and no later work needs it.
"""

from desk import *

ada = up()
bob = agent(ada, "bob")


def scene(name, rivals="a", keeps="", then=lambda his: None, **options):
    """The text of his third file in the end, and how many files the last decision has dropped and left."""
    paths = [f"{name}/{it}" for it in "abc"]
    create(ada, dict.fromkeys(paths, "old\n"))
    hers = ada.on(ada.start_branch(name).name)
    bob.latest()
    his = bob.on(name)
    edits = [file.write("bob\n") for file in his.read_many(paths)]
    for it in rivals:
        write(hers, f"{name}/{it}", "ada\n")
    his.land(*edits, message="His", **options)
    then(his)
    for conflict in sorted(his.conflicts(), key=lambda it: it.path):
        last = his.decide(conflict, **({"keep": "bob"} if conflict.path[-1] in keeps else {"drop": True}))
    return his.read(paths[2]).text, len(last.dropped), len(last.left)


def write(client, path, text):
    client.land(client.read(path).write(text), message="Write")


got = {
    "both": (scene("both", "ab"), ("old\n", 2, 0)),
    "kept": (scene("kept", "ab", keeps="a"), ("bob\n", 1, 0)),
    "each": (scene("each", each_file=True), ("bob\n", 1, 0)),
    "stood": (scene("stood", "", then=lambda _: write(bob, "stood/a", "main\n")), ("bob\n", 1, 0)),
    "built": (scene("built", then=lambda his: write(his, "built/b", "bob\nmore\n")), ("bob\n", 1, 2)),
    "redone": (scene("redone", then=lambda his: write(his, "redone/a", "ada and bob\n")), ("bob\n", 1, 2)),
}
verdict(all(found == wanted for found, wanted in got.values()), got)
