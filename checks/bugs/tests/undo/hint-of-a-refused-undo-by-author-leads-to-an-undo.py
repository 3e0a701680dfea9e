# Known issue: If one of an author's branches has changed a protected path, `undo --author` is refused, and its hint leads nowhere. Undo each merge on a branch. [broken promise]
"""Broken promise: an agent's work cannot be undone by author or label once one of its branches has changed a protected path.

`undo --author` is refused whole, also for the agent's other files, with the hint "make the change on a branch, with `--branch NAME`".
Doing that fails with "no work on the branch was chosen", and the hint "`--branch main` looks on main". So the two hints lead to each
other. The same goes for `--label` and `--sponsor`. This is the step that stops a runaway agent, in any repository that has a rule.

Promise (docs/branches.md, "Undoing"): `undo --author WHO` takes back "also each merged branch that has only such work".
docs/commands.md: `hint` "is the next step", and `ogv undo --sponsor ada` is to "take back their work".

Steps: an agent lands one change outside `src`, and has one merged in `src`, which is protected. The admin undoes it by author,
and follows the hint. A hint that names another way, such as the operations to undo, is right too. CONTROL=1 protects nothing.

Cause: the hint is that of any refused write to a protected path. On a branch, an undo by author chooses only among that
branch's own works (repo/src/branch/undo.rs)."""

from desk import *

ada = up()
rogue = agent(ada, "rogue")
create(ada, {"src/a": "a\n", "docs/b": "b\n"})
CONTROL or cli("protect", "src")
rogue.latest()
rogue.start_branch("work", message="Work")
work = rogue.on("work")
work.land(work.read("src/a").append("bad\n"), message="Bad")
cli("approve", "work"), cli("submit", "work")
rogue.land(rogue.read("docs/b").append("bad\n"), message="Bad")

status, said = run("undo", "--author", "rogue")
hint = status and said["error"]["hint"] or ""
if status == 0 or "`--branch NAME`" not in hint or "ogv undo" in hint:
    verdict(status != 0 or "bad" not in str(tree(ada)), "exit:", status, hint)
cli("branch", "undo")
second, again = run("undo", "--author", "rogue", "--branch", "undo")
verdict(second == 0 and "bad" not in str(tree(ada.on("undo"))), "first:", said, "then:", again)
