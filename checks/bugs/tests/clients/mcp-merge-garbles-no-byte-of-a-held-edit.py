"""Over MCP, a merge does not write U+FFFD in the place of a held edit's byte that is not UTF-8.

Harm: a name is garbled for good, and the answer is "Landed".
Promise: mcp.md: "Other bytes show as U+FFFD ... An edit that could garble it or split a character is refused".
Steps: a file is all ASCII. An edit that is saved in Windows-1252 adds an accent, and is held. The conflict shows U+FFFD there.
The agent merges the two lines as it was shown them.
Cause: `Reader::choice` (repo/src/reader/conflicts.rs) gives `keep_encoding` only the tree's text, which is valid UTF-8.
CONTROL=1 has an accent in the tree's file too, and the merge is then refused.
"""

from desk import *

TITLE = b"; Caf\xe9\n\n" if CONTROL else b"; Cafe\n\n"

ada = up()
create(ada, {"app.ini": TITLE + b"authors = Ada\n"})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
first, second = bob.read("app.ini"), cy.read("app.ini")
bob.land(first.replace("Ada", "Ada, Bob"), message="Bob")
held = cy.land(second.replace("Ada", b"Ada, Ren\xe9e"), message="Renee")
need(held.held, held)

mcp = Mcp()
name = mcp("conflicts", id=held.conflicts[0]).rstrip().rpartition(", ")[2]
need(name.startswith("Ren"), name)
said = mcp("decide", id=held.conflicts[0], old="Ada, Bob", new=f"Ada, Bob, {name}", message="Both")
ada.latest()
got = ada.read("app.ini").data
verdict("\ufffd".encode() not in got, said, got)
