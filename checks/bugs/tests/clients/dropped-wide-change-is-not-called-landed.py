"""Ann lands a codemod of 70 files, one of which Bob has changed since she read it: once as a whole change, and once with `each_file`.
The node saves it and holds it, but her connection breaks before the answer comes. Meanwhile Bob, as a bot would, drops what is held.
Her client connects again by itself, and the same call of `land` returns.

Wrong: it returns `saved=True, held=False, read_back=True`, with no files and no conflicts. The dropped edits are in no file.
Right: `held=False` means in the tree. A change that a decision has dropped says so, as one of up to 64 files does.
CONTROL=1: the change has 60 files.
"""

# Known issue: After reconnecting, `land` reports a change to more than 64 files as landed even though its held edits were dropped meanwhile. [lost work]

from desk import create, tree
from wires import *

admin = up()
relay = Relay()
ann, bob = agent(admin, "ann", relay.url), agent(admin, "bob")
wrong = []
for top, each_file in (("whole", False), ("each", True)):
    paths = [f"{top}/{n}" for n in range(60 if CONTROL else 70)]
    ann.observe(create(admin, dict.fromkeys(paths, "old\n")).token)
    edits = [file.replace("old", "new") for file in ann.read_many(paths)]
    bob.latest()
    bob.land(bob.read(paths[0]).replace("old", "bob"), message="Meanwhile")

    results = []
    relay.answers.clear()
    landing = thread(lambda: results.append(ann.land(*edits, message="Codemod", each_file=each_file)))
    held = until(lambda: bob.latest() and [it for it in bob.conflicts(top) if it.kind != "pending_change"])
    bob.decide(held[0], drop=True).saved or unset("the drop was not saved")
    relay.drop()
    landing.join(60)
    results or unset("the land did not return")

    count = sum(text == "new\n" for text in tree(admin, top).values())
    got = f"{top}: held={results[0].held}, read_back={results[0].read_back}, and {count} of {len(paths)} files have the edit"
    print(got)
    wrong += [got] * (results[0].held is False and count < len(paths))
verdict(not wrong, wrong)
