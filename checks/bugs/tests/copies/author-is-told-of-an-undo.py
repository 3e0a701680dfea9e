# Input: Ada lands from a copy and over MCP. Of her held changes, Bob keeps one and drops one. He undoes both that landed, and one of his own.
# Right: `status`, the next `sync` and MCP's `wait` name just what she has lost, and the sync after that names nothing.
from desk import Mcp
from single import *

serve()
fill(dict.fromkeys(["a", "b", "kept", "dropped", "his"], "base\n"))
file = key("ada", "--agent")
w, mcp, bob = clone("w", "--key", file), Mcp("--key", file), ogv.connect(key=key("bob"))
write(w, {"a": "ada\n", "b": "ada\n"})
ops = [cli("land", "-m", "Two", cwd=w)["op"]]
ops.append(mcp("write", path="new", content="new\n", message="New").split()[1].rstrip("."))
ops.append(bob.land(bob.read("his").write("bob\n"), message="His").op)
for path, choice in (("kept", "--all"), ("dropped", "--drop")):
    bob.land(bob.read(path).append("bob\n"), message="First")
    put(w / path, "base\nada\n")
    conflict = cli("land", "-m", "Second", cwd=w)["conflicts"][0]
    cli("conflicts", who="bob")
    cli("decide", conflict, choice, who="bob")
bob.latest()
for op in ops:
    bob.undo(op)
right = [("a", "undone"), ("b", "undone"), ("dropped", "dropped"), ("new", "undone")]
told = [
    sorted((it["path"], it["how"]) for it in cli(command, cwd=w)["removed"])
    for command in ("status", "sync", "sync")
]
waited = mcp("wait")
verdict(told == [right, right, []] and all(f"in {path}: {how}" in waited for path, how in right), told, waited)
