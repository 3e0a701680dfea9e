"""Al and Bob both create one path, on main or on a branch, and Ada decides.
Right: the outcome of the file that she leaves out is `held`, and that of one which she keeps or joins is not.
After her undo on main, one of the two waits in a conflict again. A file that is simply deleted later is not dropped."""

from desk import *

main = up()
people, wrong = [main, agent(main, "al"), agent(main, "bob")], []
choices = {"drop": [False, True], "keep": [True, False], "keep_all": [False, False]}
outcome = lambda landed, token: Http()("outcome", id=landed.op, after=token)[1]
for branch in ("main", main.start_branch("b").name):
    ada, al, bob = [(it.latest(), it.on(branch))[1] for it in people]
    for number, (how, expected) in enumerate(choices.items()):
        path = f"{branch}{number}"
        signed = in_one_second(
            lambda: al.sign(ogv.create(path, "al\n"), message="First"),
            lambda: bob.sign(ogv.create(path, "bob\n"), message="Second"),
        )
        both = [al.send(signed[0]), bob.send(signed[1])]
        token = ada.latest()
        # On a branch, either can be the one that waits.
        both.sort(key=lambda it: outcome(it, token)["held"])
        choice = {how: both[1].op if how == "keep" else True}
        decision = ada.decide(ada.conflicts(path)[0], **choice)
        if (held := [ada.wait(it, timeout=60).held for it in both]) != expected:
            wrong.append((branch, choice, held))
        if "keep_all" in choice:
            ada.land(ada.read(path).delete(), message="Done with it")
            wrong += [(branch, "deleted") for it in both if ada.wait(it, timeout=60).held]
        elif branch == "main":
            token = ada.undo(decision.op).token
            outcomes = [outcome(it, token) for it in both]
            if [bool(it["conflicts"]) for it in outcomes if it["held"]] != [True]:
                wrong.append((branch, choice, "undone", outcomes))
verdict(not wrong, wrong)
