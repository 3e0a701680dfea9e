# Input: Bob rewrites a function (40 lines). Cat's fix to it is held, and so is an MCP agent's. The agent's answer is cut short within Bob's side. It keeps its own edit.
# Wrong: "Landed". Cat's held edit is dropped, though neither her name nor her text was ever shown to the agent.
# Right: "A decision changes only what was shown to its author": it is refused until the rest is read, or her edit stays open. CONTROL=1 makes Bob's side short.
import re

from desk import *

repo = up()
bob, cat, mcp = agent(repo, "bob"), agent(repo, "cat"), Mcp()
create(repo, {"app.py": "def f():\n    return 1\n"})
bob.latest(), cat.latest()
hers, shown = cat.read("app.py"), mcp("read", path="app.py")
steps = "".join(f"    step_number_{number}(argument)\n" for number in range(1 if CONTROL else 40))
bob.land(bob.read("app.py").replace("    return 1\n", steps), message="Rewrite")
assert cat.land(hers.replace("return 1", "return checked(1)"), message="Security fix").held
shown += mcp("edit", path="app.py", old="return 1", new="return 2", message="Two")
op, conflict = (
    re.search(r"Held. Saved as (\w+)", shown)[1],
    re.search(r"^conflict (\w+) in", shown, re.MULTILINE)[1],
)
answer = mcp("decide", id=conflict, keep=op, message="Mine")
repo.latest()
is_open = any(each.author == "cat" for it in repo.conflicts() for each in it.contenders)
verdict(is_open or "checked(1)" in shown, "her edit was shown:", "checked(1)" in shown, repr(answer))
