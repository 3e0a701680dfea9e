# Input: two agents regenerate one file from the same read. The first writes 7 MB and lands; the second is held. The held one is kept.
# Wrong: "Landed", no conflict and nothing under `left`, but the file is the kept text followed by the last 9,694 lines of its rival.
# Right: keeping a held edit replaces all of its rival's lines (conflicts.md). It does if the rival has 5 MB, and so is one operation.
from stress import *

up()
repo = ogv.connect()
text = lambda letter, lines: "".join(f"{letter}{n:098d}\n" for n in range(lines))
repo.land(ogv.create("data.csv", text("o", 10)), message="Add")
first, second = agent(repo, "first"), agent(repo, "second")
old = second.read("data.csv")
assert not first.land(
    first.read("data.csv").write(text("a", 50_000 if CONTROL else 70_000)), message="Regenerate"
).held
held = second.land(old.write(text("b", 10)), message="Regenerate")
assert held.held
run("conflicts")
result = cli("decide", held.conflicts[0], "--keep", held.op)
lines = run("cat", "data.csv").stdout.splitlines(True)
rivals = sum(line.startswith("a") for line in lines)
verdict(
    "".join(lines) == text("b", 10),
    f"{len(lines)} lines, {rivals} of them the rival's; held {result['held']}, left {result['left']}",
)
