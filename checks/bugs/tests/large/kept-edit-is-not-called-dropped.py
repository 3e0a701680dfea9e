# Input: an edit that writes 7 MB of text is held behind a small rival, and is kept.
# Wrong: the file has all of its lines, but the result says "dropped 60306 held lines by worker".
# Right: `dropped` names only held lines that were given up, so here none. That is so for an edit of 5 MB.
from stress import *

up()
repo = ogv.connect()
repo.land(ogv.create("data.csv", "old\n"), message="Add")
worker = agent(repo, "worker")
old, text = worker.read("data.csv"), "".join(f"{n:099d}\n" for n in range(50_000 if CONTROL else 70_000))
repo.land(repo.read("data.csv").write("rival\n"), message="Fix")
held = worker.land(old.write(text), message="Regenerate")
run("conflicts")
result = cli("decide", held.conflicts[0], "--keep", held.op)
assert run("cat", "data.csv").stdout == text
dropped = [(it["author"], it["lines"]) for it in result["dropped"]]
verdict(not dropped, f"all of its lines are in the file, and `dropped` is {dropped}")
