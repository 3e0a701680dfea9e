# Input: an edit that writes 52 MB of text (the limit is 64 MiB) is held behind a small rival. Someone keeps it.
# Wrong: `decide --keep` is refused for good: "a contender's lines did not fit in one read; keep one contender". From 19 MB on, that happens for some ids.
# Right: it is kept, as one of 10 MB is.
from stress import *

up()
repo = ogv.connect()
repo.land(ogv.create("data.csv", "old\n"), message="Add")
worker = agent(repo, "worker")
old, text = worker.read("data.csv"), "".join(f"{n:099d}\n" for n in range(100_000 if CONTROL else 520_000))
repo.land(repo.read("data.csv").write("rival\n"), message="Fix")
held = worker.land(old.write(text), message="Regenerate")
assert held.held
run("conflicts")
done = run("decide", held.conflicts[0], "--keep", held.op)
verdict(run("cat", "data.csv").stdout == text, f"exit status {done.returncode}: {done.stderr or done.stdout}")
