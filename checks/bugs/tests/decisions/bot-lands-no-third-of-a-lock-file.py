"""`ogv resolve` refuses a tool's result that has under half of what both sides share, also if their lines repeat.

Harm: a tool that dies within a pipeline cuts a lock file down to a third, for everyone, and the conflict is closed.
Promise: conflicts.md: with `run:`, a result that "is under half the size of what both sides share" is left open.
Steps: two authors add a package to a lock file, which repeats its headings and its source. The tool's output stops at a third.
Cause: `Versions::check_merge` (edit/src/deciding/lines.rs) counts each shared text once, but every line of the result.
CONTROL=1 gives each package a source of its own.
"""

from desk import *


def package(name):
    source = f"registry+https://github.com/rust-lang/crates.io-index{name if CONTROL else ''}"
    return f'[[package]]\nname = "{name}"\nversion = "1.0.0"\nsource = "{source}"\n\n'


LOCK = "".join(package(f"crate-{n}") for n in range(60))
TOOL = 'git merge-file -p --union --diff3 "$OURS" "$BASE" "$THEIRS" | head -n 100 >"$MERGED"'

ada = up()
create(ada, {"Cargo.lock": LOCK})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
first, second = bob.read("Cargo.lock"), cy.read("Cargo.lock")
bob.land(first.append(package("serde")), message="Serde")
need(cy.land(second.append(package("tokio")), message="Tokio").held, "the edit is not held")

done = execute("resolve", "--once", f"*.lock=run:{TOOL}")
left = tree(ada)["Cargo.lock"].count("[[package]]")
verdict(left > 60, f"{left} of 61 packages are left.", done.stdout + done.stderr)
