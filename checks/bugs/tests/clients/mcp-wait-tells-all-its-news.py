"""An MCP agent writes 80 files, one call each. A colleague undoes all its work. The agent calls `wait` until that has nothing new.

Wrong: the first answer names about 53 of the undone edits, and ends "and 27 more; see `conflicts` with mine=true". `conflicts` lists no
undone, dropped or removed work, and the next `wait` has gone past them, so the agent can never hear of the rest.
Right: `wait` "says which of the agent's edits have been ... undone", and a list that is cut short says how to go on.
CONTROL=1: it writes 20 files.
"""

# Known issue: When MCP `wait` cuts a long list of undone edits short, the agent has no way to get the rest. [broken promise]

import re

from desk import *

repo = up()
mcp = Mcp("--key", new_key("ann", "--agent"))
paths = [f"src/module{n:02}.py" for n in range(20 if CONTROL else 80)]
mcp("list")
for path in paths:
    need(mcp("write", path=path, content="x\n", message="Add").startswith("Landed"), "a write did not land")
need(repo.undo(author="ann").saved and not tree(repo), "the undo has left something")

answers = [mcp("wait", seconds=0)]
while len(answers) < 20 and not answers[-1].startswith("Nothing new"):
    how = re.findall(r'(\w+)=("[^"]*"|\d+)', answers[-1].splitlines()[-1])
    answers.append(mcp("wait", seconds=0, **{name: json.loads(value) for name, value in how}))
answers.append(mcp("conflicts", mine=True))
untold = [path for path in paths if path not in "".join(answers)]
verdict(not untold, f"{len(untold)} of {len(paths)} were never told;", [it[-130:] for it in answers])
