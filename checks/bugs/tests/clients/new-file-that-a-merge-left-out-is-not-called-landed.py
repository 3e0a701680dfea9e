"""Ada and Bob create one path, on main and on a branch, and his file waits. She joins the two by hand, with his line or without.
Wrong: he is told that it has landed, though the tree has nothing of it. Right: he is then told of that merge."""

from desk import *

ada = up()
bob, got = agent(ada, "bob"), {}
ada.start_branch("work")
for name in "main", "work":
    for word in "bob", "other":
        hers, his, path = ada.on(name), bob.latest() and bob.on(name), f"{name}-{word}"
        # His first change makes the second rank after hers.
        changes = [his.sign(ogv.create(it, "bob\n"), message="His") for it in (f"first-{path}", path)]
        create(hers, {path: "ada\n"})
        _, landed = map(his.send, changes)
        need(landed.held, "his file does not wait")
        hers.latest()
        merge = hers.decide(hers.conflicts()[0], content=f"ada\n{word}\n").op
        his.latest()
        outcome = his.wait(landed, timeout=60)
        got[path] = (outcome.held, outcome.files[0].merged_in) == ((False, None) if word == "bob" else (True, merge))
verdict(all(got.values()), got)
