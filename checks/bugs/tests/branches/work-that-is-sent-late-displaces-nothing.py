"""Bob's land on a branch is stopped before it is sent. Ada changes the same line twice. Three seconds later Bob sends the kept land.
Wrong: his edit takes the line, and pushes hers into a conflict. Right: hers stays, and his waits in a conflict once he has landed again. `CONTROL=1` has him sign it only then."""


import threading

from desk import *
from wires import delayed

ada, work = up(), ROOT / "work"
create(ada, {"f": "old\n"})
ada.start_branch("b")
new_key("bob")
cli("clone", os.environ["OGV_URL"], work, "--branch", "b", who="bob")
put(work / "f", "bob\n")
threading.excepthook = lambda _: None  # The link goes on writing to the killed land.
if not CONTROL:
    land = spawn(OGV, "land", "-m", "Bob", "--url", delayed(os.environ["OGV_URL"], 0.3, cut := threading.Event()), cwd=work)
    need(until((work / ".ogv/landing").exists, 30, 0.0001), "no land is kept")
    cut.set()
    land.send_signal(signal.SIGKILL)
    land.wait(30)
branch = ada.on("b")
branch.land(ogv.create("g", "g\n"), message="Other")
for text in "ada 2\n", "ada 3\n":
    need(not branch.land(branch.read("f").write(text), message="Ada").held, "Bob's land was sent")
time.sleep(3)
for _ in range(2):
    execute("land", "-m", "Bob", cwd=work)
ada.latest()
held = [it.author for each in branch.conflicts() for it in each.contenders if not it.in_tree]
verdict((branch.read("f").text, held) == ("ada 3\n", ["bob"]), branch.read("f").text, held)
