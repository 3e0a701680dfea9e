"""Al's fix is merged. Bo's branch has the same fix and a line more, is kept against it, and is merged. Ada undoes Al's change on a branch.
Right: Bo's lines stay, as they do on main. CONTROL=1: Bo's fix has another text."""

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
