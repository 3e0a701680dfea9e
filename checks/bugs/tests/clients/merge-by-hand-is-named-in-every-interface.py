"""Ann's edit is held, on main and on a branch. Bob merges the file by hand, in other words.
Wrong: Ann is told that it has landed, or that it was dropped, which nobody can know. Right: she is told of that merge."""

from desk import *

bob = up()
ann, web, mcp, got = agent(bob, "ann"), Http(), Mcp("--key", ROOT / "ann.key"), {}
create(bob, {"f": "old\n", "g": "old\n"}), bob.start_branch("work"), ann.latest()
mcp("wait", seconds=0)
for name, path in ("main", "f"), ("work", "g"):
    his, hers = bob.on(name), ann.on(name)
    file = hers.read(path)
    his.land(his.read(path).write("bob\n"), message="His")
    landed = hers.land(file.write("ann\n"), message="Hers")
    need(landed.held, "it is not held")
    his.latest()
    merge = his.decide(his.conflicts()[0], content="both\n").op
    hers.latest()
    outcome = hers.wait(landed, timeout=60)
    got[name] = outcome.held and f"merged in {merge[:8]}" in (outcome.files[0].reason or "")
    if name == "main":
        got["http"] = web("outcome", id=landed.op, after=bob.token)[1]["files"][0].get("merged_in") == merge
        got["mcp"] = "merged" in mcp("wait", seconds=5)
verdict(all(got.values()), got)
