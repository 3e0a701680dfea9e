"""Bob runs `ogv land` over a slow link, sees that he has forgotten `--branch`, and presses Ctrl-C. He runs `ogv land --branch draft`.
Wrong: that prints just `Landed …` and exits with 0. But the work is in main, no branch exists, and his next plain `land` would go to main too.
Right: the kept land is sent again, as documented, and the command says that it went to main, or fails. `CONTROL=1` leaves the first land out."""

# Known issue: After an interrupted `ogv land`, running `ogv land --branch NAME` sends the work to main without saying so, and creates no branch. [wrong answer]

from desk import *
from wires import delayed

ada, work = up(), ROOT / "work"
create(ada, {"cart.py": "total = 0\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], work, who="bob")
put(work / "cart.py", "total = UNFINISHED\n")
if not CONTROL:
    land = spawn(OGV, "land", "-m", "Cart", "--url", delayed(os.environ["OGV_URL"], 0.1), cwd=work)
    need(until((work / ".ogv/landing").exists, 30, 0.001), "no land is kept")
    land.send_signal(signal.SIGINT)
    need(land.wait(30), "the land was not stopped")

done = execute("land", "-m", "Cart", "--branch", "draft", cwd=work)
said, on_main = done.stdout + done.stderr, tree(ada)["cart.py"]
is_told = done.returncode or any(word in said for word in ("main", "earlier", "had been signed"))
verdict("UNFINISHED" not in on_main or is_told, repr(said), f"main has {on_main!r}, and the branches are", cli("branch")["branches"])
