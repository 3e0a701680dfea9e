"""Bob pushes a file to a branch, and then two more commits at the same time, as a hook in the background would.
Wrong: both are refused, and the branch has lost the first. Right: it has that, and all of each push that succeeded. CONTROL=1
pushes one after the other."""

from pushing import *

ada = start({"README": "A shop\n"})
bob = Clone("bob")
for attempt in range(5 if CONTROL else 40):
    name = f"fix-{attempt}"
    bob.start_over(), bob.commit({"first": f"{name}\n"}), bob.push(f"HEAD:{name}")
    pushes = []
    for tip in bob.commit({"second": "x\n"}), bob.commit({"third": "x\n"}):
        pushes.append(bob.start("push", "origin", f"{tip}:refs/heads/{name}"))
        CONTROL and pushes[-1].wait()
    said = [(it.communicate(timeout=100)[0].splitlines()[0], it.returncode) for it in pushes]
    pushed = {path for path, (_, status) in zip(("second", "third"), said) if status == 0}
    if not {"first", *pushed} <= (files := tree(ada.on(name))).keys():
        verdict(False, "the branch has only", sorted(files), "after", said)
verdict(True)
