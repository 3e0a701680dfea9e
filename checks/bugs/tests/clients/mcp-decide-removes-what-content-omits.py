# Input: over MCP an agent looks at a conflict. Cy adds `DEBUG = True` elsewhere in the file. The agent reads the file, sees that line, and decides with a `content` that leaves it out.
# Wrong: "Landed", and the file is not that content: the line is still there, and the answer does not mention it.
# Right: the file has the given bytes (conflicts.md, the table of choices), or the call is refused, or it says what it left. CONTROL=1: Cy adds the line before the look.
from desk import *

MERGED = "limit = 6\na\nb\nc\nd\n"
repo = up()
bob, cy, mcp = agent(repo, "bob"), agent(repo, "cy"), Mcp()
create(repo, {"f": "limit = 3\na\nb\nc\nd\n"})
bob.latest(), cy.latest()
file = repo.read("f")
assert not bob.land(bob.read("f").replace("3", "4"), message="Four").held
[conflict] = repo.land(file.replace("3", "5"), message="Five").conflicts
look = lambda: mcp("conflicts", id=conflict)
add = lambda: cy.land(cy.read("f").replace("c\n", "c\nDEBUG = True\n"), message="Debug")
for step in (add, look) if CONTROL else (look, add):
    step()
assert "DEBUG" in mcp("read", path="f")
answer = mcp("decide", id=conflict, content=MERGED, message="Merge")
text = tree(repo)["f"]
verdict(text == MERGED or not answer.startswith("Landed") or "cy" in answer, repr(answer), repr(text))
