"""Ann lands a codemod of 70 files with `each_file`, just after Bob has changed the same lines, so all 70 are held.
Bob keeps her edit in 69 files, and drops it in the last. Ann asks for the outcome, with Python's `wait` and over HTTP.

Wrong: both say `held: false`, and name no dropped file. Only the first 64 files that a decision has settled are looked at.
Right: `held` says "whether any of it is out of the tree: waiting in a conflict, or dropped by a decision".
CONTROL=1: he drops it in the first file.
"""

# Known issue: Python's `wait` and HTTP report a change as fully landed when its dropped edit comes after the first 64 decided files. [wrong answer]

from desk import *

bob = up()
ann, web = agent(bob, "ann"), Http()
paths = [f"src/{n:02}" for n in range(70)]
ann.observe(create(bob, dict.fromkeys(paths, "old\n")).token)
edits = [file.replace("old", "new") for file in ann.read_many(paths)]
bob.land(*(file.replace("old", "bob") for file in bob.read_many(paths)), message="Meanwhile")
landed = ann.land(*edits, message="Codemod", each_file=True)
need(landed.held, "it is not held")

bob.latest()
for conflict in bob.conflicts():
    choice = {"drop": True} if conflict.path == paths[0 if CONTROL else -1] else {"keep": landed.op}
    need(bob.decide(conflict, **choice).saved, "a decision was not saved")
need(list(tree(ann).values()).count("new\n") == 69, "not just one edit is dropped")
held = {"wait": ann.wait(landed, timeout=30).held, "http": web("outcome", id=landed.op, after=bob.token)[1]["held"]}
verdict(all(held.values()), "69 of 70 edits are in the tree, and `held` is", held)
