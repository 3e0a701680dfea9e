"""On a branch, a decision by `old` and `new` keeps all that the held edit does elsewhere.

Harm: a function that the held edit adds far from the conflict loses a line, such as its closing brace, and the answer is a plain "Landed".
Promise: mcp.md, http.md and python.md: `old` with `new` "keeps what the held edits do elsewhere". conflicts.md: no text is lost.
Steps: Bob and Cy change one line on a branch, and Cy also adds a function further down. Over MCP, an agent merges that line, and
its merge has an `if` of its own, whose closing brace reads like the one in Cy's function.
Cause: `OnClash::Amended` in `Draft::take_change_for` (edit/src/branch/sides.rs) lets `attributed` give a typed line the id of an equal
line of the held edit's other stretch. `merged` then finds that id twice, and removes the second. Main places those stretches first.
CONTROL=1 does the same on main.
"""

from desk import *

BASE = """\
fn retries() -> u32 {
    let limit = 3;
    limit
}

fn name() -> String {
    "upload".into()
}
"""
ADDED = """
fn check(size: u32) {
    if size == 0 {
        panic!("empty");
    }
}
"""
MERGE = """\
    let mut limit = 5;
    if is_slow() {
        limit = 9;
    }
"""

ada = up()
create(ada, {"lib.rs": BASE})
ada.start_branch("work", message="Work")
place = "main" if CONTROL else "work"
bob, cy = (agent(ada, name).on(place) for name in ("bob", "cy"))
first, second = bob.read("lib.rs"), cy.read("lib.rs")
bob.land(first.replace("= 3", "= 5"), message="Five")
held = cy.land(second.write(BASE.replace("= 3", "= 9") + ADDED), message="Nine, and a check")
need(held.held, held)

mcp = Mcp(*(() if CONTROL else ("--branch", place)))
mcp("conflicts", id=held.conflicts[0])
said = mcp("decide", id=held.conflicts[0], old="    let limit = 5;\n", new=MERGE, message="Merge")
need(said.startswith("Landed"), said)
got = tree(bob)["lib.rs"]
verdict(got == BASE.replace("    let limit = 3;\n", MERGE) + ADDED, said, "\n" + got)
