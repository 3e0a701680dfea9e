# Known issue: If you undo a change through a branch, a kept rival's lines go too where they read the same. Read `removed` before you submit. [lost work]
"""Lost work: an undo on a branch removes another author's lines, if they read the same as those of the undone change.

Two agents mend one bug with the same lines. The second one's side is kept, and `blame` has the lines as his. The first agent's
change is then undone through a branch, which is the only way in a protected path. That takes the second agent's lines out, and they
are in no conflict. The undo names them under `removed`, and exits with 0. The same undo on main says that nothing is left to undo.

Promise (docs/conflicts.md, "ogv undo"): an undo "spares everyone else's later work", and "If another author made the very same
change, theirs stays, in the tree or in a conflict". docs/branches.md: on a branch it "is refused if its lines have been changed since".

Steps: Al's fix is merged. Bo's branch has the same fix and a line more, is kept against it, and is merged. The path is protected.
Ada undoes Al's change on a new branch. CONTROL=1 gives Bo's fix another text, so that the undo is refused.

Cause: on a branch, the undo of a change of main is a three-way merge of texts (`plan_reverse` in repo/src/branch/undo.rs).
It takes Bo's line for Al's, as it compares no identities."""

from desk import *

ada = up()
al, bo = agent(ada, "al"), agent(ada, "bo")
create(ada, {"src/bar.py": "def finish():\n    stop()\n"})
al.latest(), bo.latest()
fix = "    flush()\n"
his = ("    drain()\n" if CONTROL else fix) + "    draw()\n"

bo.start_branch("bo", message="Flush")
work = bo.on("bo")
work.land(work.read("src/bar.py").splice(1, 1, his), message="Flush at the end")
first = al.land(al.read("src/bar.py").splice(1, 1, fix), message="Flush at the end")
work.latest()
work.decide(work.conflicts()[0], keep="bo")
bo.submit("bo")
cli("protect", "src")
of_bo = lambda repo: [it.text for it in repo.blame("src/bar.py") if it.author == "bo"]
ada.latest()
need("".join(of_bo(ada)) == his, "Bo's lines are not in main")

cli("branch", "undo-al")
done = execute("undo", first.op, "--branch", "undo-al")
ada.latest()
after = ada.on("undo-al")
verdict("".join(of_bo(after)) == his, "Bo has", of_bo(after), "exit:", done.returncode, repr(done.stdout + done.stderr))
