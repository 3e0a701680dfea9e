"""An agent works on the branch `fix`, which Ada merges for it. Bob starts his own `fix`. The agent, still on its branch, submits.
Wrong: it hears that its branch is merged, and main gets Bob's unfinished work.
Right: it is refused until it switches, as its lands are (branches.md).
With CONTROL=1 Bob's branch has another name.
"""

from desk import *

ada = up()
bob, mcp = agent(ada, "bob"), Mcp()
mcp("switch", name="fix", create=True)
mcp("write", path="done", content="done\n", message="Fix")
ada.latest()
ada.submit("fix")
bob.latest()
create(bob.on(bob.start_branch("other" if CONTROL else "fix").name), {"half": "unfinished\n"})

answer = mcp("submit", name="fix", message="My fix")
verdict("half" not in tree(ada), answer, list(tree(ada)))
