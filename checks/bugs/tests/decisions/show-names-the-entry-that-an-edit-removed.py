# Known issue: If an edit rewrites the last line of a list's entry, `show` and `log -p` print the line above it as removed. Use `ogv diff`. [wrong answer]
"""Wrong answer: `ogv show`, `log -p` and MCP's `show` say that an edit removed a line which it never touched.

It happens whenever an edit rewrites or removes the last line of a list's entry, such as a one-line item of a changelog. They print
the line above the entry as removed, and do not print the line that went. Reviewers and agents read this to see what a change did.

Promise (docs/commands.md, "Reading"): `show OP` gives "An operation, its lines, and what became of each edit", and `log -p` "shows
each operation's lines too". docs/mcp.md: `show` "Shows an operation's message and changed lines".

Steps: NEWS is a list. One change adds an item with a typing mistake, and the next mends it. CONTROL=1 has no rule for NEWS.

Cause: `Made::by` (repo/src/history/trace.rs) takes every hunk to spend its gap. An entry leaves that gap in place, below its own
lines. `Tracer::between` then asks that old gap for the line above it, which is the line that stood there before the entry came."""

from desk import *

ada = up()
create(ada, {".ogvrules": "" if CONTROL else "NEWS=all\n", "NEWS": "- Old item\n- Older item\n"})
ada = ogv.connect()
ada.land(ada.read("NEWS").splice(1, 1, "- Nwe item\n"), message="Add an item")
mend = ada.land(ada.read("NEWS").replace("Nwe", "New"), message="Mend it")
need(tree(ada)["NEWS"] == "- Old item\n- New item\n- Older item\n", "the edits did not land")

shown = {
    "show": cli("show", mend.op)["edits"][0]["patch"],
    "log -p": printed("log", "-p", "-1", "NEWS").decode(),
    "MCP": Mcp()("show", op=mend.op),
}
removed = {name: [it[1:] for it in text.splitlines() if it.startswith("--")] for name, text in shown.items()}
verdict(all(it == ["- Nwe item"] for it in removed.values()), "lines shown as removed:", removed)
