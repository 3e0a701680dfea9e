"""Bob alone writes a branch, which the queue merges. A mirror then exports main.
Wrong: `git blame` gives all his lines to the queue's key, and no commit names him. Right: it agrees with `ogv blame`.
`CONTROL=1` has Bob submit the branch himself."""

# Known issue: A Git mirror credits a branch merged by the queue to the queue's key instead of its author. [wrong answer]

from desk import *

ada = up()
create(ada, {"README": "Shop\n"})
bob, _ = ogv.connect(key=new_key("bob")), new_key("ci", "--agent")
bob.start_branch("cart")
bob.on("cart").land(ogv.create("cart.py", "items = []\ntotal = 0\n"), message="Add a cart")
cli("approve", "cart")
if CONTROL:
    cli("submit", "cart", who="bob")
else:
    cli("--key", ROOT / "ci.key", "queue", "--as", "unit", "--once", "--", "true")
need({it["author"] for it in cli("blame", "cart.py")["lines"]} == {"bob"}, "the lines are not Bob's")

spawn(OGV, "git", "export", ROOT / "m.git", "--follow", stdout=subprocess.DEVNULL)
look = ["git", "-C", ROOT / "m.git", "cat-file", "-e", "ogv:cart.py"]
need(until(lambda: subprocess.run(look, capture_output=True).returncode == 0, 60), "the mirror lacks the file")
blamed = {it[7:] for it in git("m.git", "blame", "--line-porcelain", "ogv", "--", "cart.py").split("\n") if it[:7] == "author "}
verdict(blamed == {"bob"}, blamed, git("m.git", "log", "-1", "--format=%an: %B", "ogv"))
