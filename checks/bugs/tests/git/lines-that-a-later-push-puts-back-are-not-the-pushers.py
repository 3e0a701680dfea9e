"""Bob's first push changes line 3, deletes the file, or moves its lines. His second puts that back, and changes only line 7.
Ada changes line 3 on main, or nobody does.
Wrong: the branch has a conflict, or her lines become his. Right: it merges, and only line 7 is his. CONTROL=1 leaves the first
pushes out."""

from pushing import *

OLD = numbers(9)
FIRSTS = {"line": OLD.replace("<3>", "tried"), "delete": None, "move": OLD[16:] + OLD[:16]}
SCENES = [(f"{name}-{edits}", first, edits) for name, first in FIRSTS.items() for edits in (0, 1)]
ada = start({name: OLD for name, *_ in SCENES})
bob, wrong = Clone("bob"), {}
for name, first, edits in SCENES:
    bob.start_over(), bob("rm", "-q", name), bob.commit({name: first} if first else {})
    CONTROL or bob.push(f"HEAD:{name}")
    bob.commit({name: OLD.replace("<7>", "bob")}), bob.push(f"HEAD:{name}")
    edits and ada.land(ada.read(name).replace("<3>", "ada"), message="Edit")
    if run("submit", name)[0]:
        wrong[name] = "a conflict"
    elif (his := sum(it["author"] == "bob" for it in cli("blame", name)["lines"])) != 1:
        wrong[name] = f"{his} lines are Bob's"
verdict(not wrong, wrong)
