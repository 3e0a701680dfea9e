# Input: an edit is held, and Bob drops it. Its author then asks: Python's `wait` and `send`, HTTP's /v1/outcome, and a repeat of a cancelled MCP call.
# Wrong: `held` is false in all three, just as when the edit is kept, and MCP says "Landed". None of its text is in the tree.
# Right: `Landed` or `held: false` means in the tree. An answer about a dropped change must say so. CONTROL=1 has Bob keep the edit.
from desk import *

repo = up()
bob, mcp, web = agent(repo, "bob"), Mcp(), Http()
create(repo, {"py": "old\n", "mcp": "old\n"})
file = repo.read("py")
mcp("read", path="mcp")
bob.latest()
for path in ("py", "mcp"):
    bob.land(bob.read(path).write("bob\n"), message="First")

change = repo.sign(file.write("mine\n"), message="Second")
held = repo.send(change)
call = {"path": "mcp", "old": "old", "new": "mine", "message": "Second"}
assert held.held and mcp("edit", **call).startswith("Held")
mcp.tell(
    method="notifications/cancelled", params={"requestId": mcp.id}
)  # It crosses the answer, so the model never sees that.
time.sleep(0.5)

bob.latest()
for conflict in bob.conflicts():
    assert bob.decide(conflict, keep=conflict.contenders[-1 if CONTROL else 0].op).saved

files, answer = tree(repo), mcp("edit", **call)
says_in_tree = {
    "wait": not repo.wait(held, timeout=20).held,
    "send": not repo.send(change).held,
    "http": not web("outcome", id=held.op, after=bob.token)[1]["held"],
    "mcp": answer.startswith("Landed"),
}
verdict(
    files == {"py": "mine\n", "mcp": "mine\n"} or not any(says_in_tree.values()),
    says_in_tree,
    repr(answer),
    files,
)
