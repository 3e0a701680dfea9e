# Input: MCP's `log` of a directory, `after` an operation that did not change it.
# Wrong: "No operations.", though two older ones changed it.
# Right: it lists them, or refuses the cursor. CONTROL=1 gives an operation that is in that log.
from desk import *

repo = up()
ops = []
for path in ("src/a", "src/b", "src/c" if CONTROL else "docs/c"):
    time.sleep(0.003)
    ops.append(create(repo, {path: "x\n"}).op)
answer = Mcp()("log", path="src", after=ops[2])
verdict(ops[0][:12] in answer or answer.startswith("invalid"), answer)
