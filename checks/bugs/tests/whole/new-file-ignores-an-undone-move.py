# Input: Bob moves src to lib, and undoes that. An MCP agent that listed the tree before reads src/a.py, and writes src/mcp.py. Python creates src/python.py beside an older read.
# Wrong: both land in lib/, which had ceased to exist, with the remark that their directory "has been moved". It is at src.
# Right: they are in src, "where that directory is now" (mcp.md), as when Bob moves it back by hand (CONTROL=1).
from desk import *

repo = up()
bob, mcp = agent(repo, "bob"), Mcp()
create(repo, {"src/a.py": "a\n", "NEWS": "news\n"})
mcp("list")
news = repo.read("NEWS")
bob.latest()
moved = bob.land(ogv.move_directory("src", "lib"), message="Rename")
back = bob.land(ogv.move_directory("lib", "src"), message="Back") if CONTROL else bob.undo(moved.op)
assert back.saved and list(tree(repo)) == ["NEWS", "src/a.py"] and "version" in mcp("read", path="src/a.py")
answer = mcp("write", path="src/mcp.py", content="m\n", message="Add")
repo.land(news.append("more\n"), ogv.create("src/python.py", "p\n"), message="Add")
paths = list(tree(repo))
verdict(paths == ["NEWS", "src/a.py", "src/mcp.py", "src/python.py"], paths, repr(answer))
