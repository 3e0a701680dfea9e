# Input: two appends to a log conflict, and stay open. A third agent then appends 13 MB, in steps of 1 MB. Someone looks at the conflict.
# Wrong: `ogv conflicts` panics ("no entry found for key"), as does Python. `GET /v1/conflict` panics in the node, which aborts, and so does each node that is asked next.
# Right: the conflict is shown. With 11 MB it is.
from stress import *

nodes = up({"east": 1, "west": 1, "north": 1})
repo = ogv.connect()
repo.land(ogv.create("events.log", "start\n"), message="Add")
late, third = agent(repo, "late"), agent(repo, "third")
old = late.read("events.log")
repo.land(repo.read("events.log").append("first\n"), message="Append")
time.sleep(1)
(conflict,) = late.land(old.append("second\n"), message="Append").conflicts
third.latest()
for step in range(11 if CONTROL else 13):
    assert not third.land(
        third.read("events.log").append("".join(f"{step:2} {n:096d}\n" for n in range(10_000))),
        message="Append",
    ).held
listed = run("conflicts")
for node in nodes:
    try:
        Http(node, ROOT / "late.key").call(
            "conflict", id=conflict, after=repo.latest() if node is nodes[0] else None
        )
    except OSError:
        time.sleep(1)
exits = [node.process.poll() for node in nodes]
verdict(
    listed.returncode == 0 and exits == [None] * 3,
    f"`ogv conflicts` exits with {listed.returncode}; nodes: {exits} {nodes[0].last_words()[-1:]}",
)
