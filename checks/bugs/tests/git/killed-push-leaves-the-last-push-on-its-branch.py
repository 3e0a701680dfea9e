"""Bob pushes a file to a branch. The helper of his next push, plain or forced, is killed at its first write to a node, then at
its second, and so on, and never runs again.
Wrong: the branch has neither push. Right: it has the file. CONTROL=1 kills none."""

import itertools

from pushing import *

ada = start({"README": "A shop\n"})
bob = Clone("bob")
kills = 0
# How many writes a push makes varies a little, so one sweep can step over the gap.
for sweep in range(1 if CONTROL else 6):
    for number in itertools.count(1):
        name = f"fix-{sweep}-{number}"
        shutil.rmtree(bob.dir / ".git/ogv", ignore_errors=True)  # Each sandbox is gone for good.
        bob.start_over(), bob.commit({"first": f"{name}\n"}), bob.push(f"HEAD:{name}")
        bob.commit({"second": "x\n"}, *["--amend"] * (sweep % 2))
        was_killed = bob.is_killed("writev", 9999 if CONTROL else number, *["--force"] * (sweep % 2), f"HEAD:{name}")
        time.sleep(0.2)  # What it had sent is saved.
        if not until(lambda: "first" in tree(ada.on(name)), 3):
            verdict(False, f"after a kill at write {number}, the branch has only", sorted(tree(ada.on(name))))
        kills += was_killed
        if not was_killed:
            break
need(CONTROL or kills > 2, "too few pushes were killed")
verdict(True)
