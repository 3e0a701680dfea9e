"""`ogv resolve --once` goes on until it has nothing to decide, also if a file changes while its tool runs.

Harm: it exits with 0 and leaves a conflict that its rule decides. A second run closes it.
Promise: conflicts.md: the bot runs "with `--once` until it has nothing to decide".
Steps: two authors add a line at one place. While the tool merges them, a third changes the next line.
Cause: the decision is stale and is not saved. `Resolver::finish` (repo/src/deciding/resolve.rs) notes the file as unfinished, but
`run` (cli/src/commands/resolve.rs) ends at the first round in which nothing has landed.
CONTROL=1 lands the third edit before the bot starts.
"""

from desk import *

TOOL = 'git merge-file -p --union --diff3 "$OURS" "$BASE" "$THEIRS" >"$MERGED"'
WAIT = f"touch {ROOT}/began; until [ -e {ROOT}/go ]; do sleep 0.02; done"

ada = up()
create(ada, {"list": "a\nz\n"})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
first, second = bob.read("list"), cy.read("list")
bob.land(first.splice(1, 1, "bob\n"), message="Bob")
need(cy.land(second.splice(1, 1, "cy\n"), message="Cy").held, "the edit is not held")


def change_the_next_line():
    need(not bob.land(bob.read("list").replace("z", "y"), message="Y").held, "the third edit is held")


CONTROL and change_the_next_line()
bot = spawn(OGV, "resolve", "--once", f"list=run:{WAIT}; {TOOL}", stdout=subprocess.PIPE, text=True)
need(until((ROOT / "began").exists, 60), "the tool did not run")
CONTROL or change_the_next_line()
put("go", "")
said = bot.communicate(timeout=90)[0]
again = cli("resolve", "--once", f"list=run:{TOOL}")["decisions"]
verdict(bot.returncode != 0 or again == 0, said, f"A second run made {again} decisions.")
