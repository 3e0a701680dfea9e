"""On a branch, Bob's change to three files is held in two. One HTTP draft decides both conflicts.
Wrong: a part of the change stays. Right: two drops take all of it, two keeps leave all, and one of each is refused."""

from desk import *

ada = up()
bob, web, got = agent(ada, "bob"), Http(), {}
CHOICES = {"d": {"drop": True}, "k": {"keep": "bob"}}
for name in "dd", "kk", "dk", "kd":
    paths = [f"{name}/{it}" for it in "abc"]
    create(ada, dict.fromkeys(paths, "old\n"))
    hers = ada.on(ada.start_branch(name).name)
    his = bob.latest() and bob.on(name)
    files = his.read_many(paths)
    hers.land(*(it.write("ada\n") for it in hers.read_many(paths[:2])), message="Hers")
    his.latest(), his.land(*(it.write("bob\n") for it in files), message="His")
    at, conflicts = hers.latest(), hers.conflicts()
    need(len(conflicts) == 2, conflicts)
    changes = [{"path": it.path, "at": at, "decide": {"conflict": it.id, **CHOICES[how]}} for it, how in zip(conflicts, name)]
    status, answer = web("drafts", {"message": "Decide", "change": changes}, branch=name)
    status == 200 and web("operations", {"operations": web.sign(answer), "outcome": True}, branch=name)
    got[name] = status == 200, list(tree(hers, name).values()).count("bob\n"), len(hers.conflicts())
verdict(got == {"dd": (True, 0, 0), "kk": (True, 3, 0), "dk": (False, 1, 2), "kd": (False, 1, 2)}, got)
