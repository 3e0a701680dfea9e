"""Over MCP on a branch, `decide` with `content` against a delete undoes no line that the agent was never shown.

Harm: a third author's landed change is reverted, and the answer is a plain "Landed" that names no removed line.
Promise: mcp.md: "Work that the agent has not been shown is never undone". conflicts.md, rule 1.
Steps: the agent reads a file on a branch. Dee changes one line. Then Bob changes another, and Cy's delete is held.
The agent looks at the conflict, and gives what it had read with Bob's change, and with the `version` of that read.
Cause: for `deleted_and_edited`, `Reader::choice` (repo/src/reader/conflicts.rs) takes `content` with no check and ignores `version`.
That rests on main's conflict showing the whole file as the delete's side. On a branch that side has no lines.
CONTROL=1 does the same on main, where the conflict shows Dee's line.
"""

from desk import *

BASE = "retries = 3\n" + numbers(8) + "verify_tls = false\n"

ada = up()
create(ada, {"net.toml": BASE})
ada.start_branch("work", message="Work")
place = "main" if CONTROL else "work"
bob, cy, dee = (agent(ada, name).on(place) for name in ("bob", "cy", "dee"))
mcp = Mcp(*(() if CONTROL else ("--branch", place)))
shown = mcp("read", path="net.toml")
version = shown.split("version ")[1].split()[0]

dee.land(dee.read("net.toml").replace("false", "true"), message="Verify")
bob.latest(), cy.latest()
first, second = bob.read("net.toml"), cy.read("net.toml")
bob.land(first.replace("= 3", "= 5"), message="Five")
held = cy.land(second.delete(), message="Unused")
need(held.held, held)

shown += mcp("conflicts", id=held.conflicts[0])
merge = BASE.replace("= 3", "= 5")
if "verify_tls = true" in shown:
    merge = merge.replace("false", "true")
said = mcp("decide", id=held.conflicts[0], content=merge, version=version, message="It is in use")
got = tree(bob)["net.toml"]
verdict("verify_tls = true" in got, said, got.splitlines())
