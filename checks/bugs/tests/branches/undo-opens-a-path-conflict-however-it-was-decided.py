"""Two files want one path on a branch. The first is the branch's or main's. Each kind of decision is undone, redone and undone again.
Wrong: the undo is refused, as the path is taken, or it is called held.
Right: the file that had the path has it again, and the other waits, as on main."""

from desk import *

ada = up()
for rival, how in [(rival, how) for rival in ("branch", "main") for how in ("drop", "keep", "keep_all")]:
    path = f"{rival}-{how}"
    work = ada.on(ada.start_branch(path).name)
    signers = [(work if rival == "branch" else ada, "first\n"), (work, "second\n")]
    signed = [(who, who.sign(ogv.create(path, text), message="Add")) for who, text in signers]
    _, second = (who.send(change) for who, change in signed)
    need(second.held, f"the second file at {path} is not held")
    states = [(tree(work)[path], 1)]
    last = work.decide(work.conflicts()[0], **{how: second.op if how == "keep" else True})
    states.append((tree(work)[path], 0))
    for step in range(3):
        try:
            last = work.undo(last.op)
        except ogv.Error as error:
            verdict(False, path, step, error)
        got = tree(work)[path], len(work.conflicts())
        if got != states[step % 2] or last.held:
            verdict(False, path, step, got, last)
verdict(True)
