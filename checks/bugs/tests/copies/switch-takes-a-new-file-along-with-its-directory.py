"""Bob's copy is on main, and he has written `src/new.py`. Ada moves `src` to `lib`, which he has not synced.
He starts a branch for his work with `ogv switch fix --new`, lands, and submits.
Wrong: the switch moves the rest of `src`, leaves his file behind, and says nothing of it. Main ends with `lib/…` and a lone `src/new.py`, and has no conflict.
Right: the file follows the move, or waits in a conflict, or the switch names it, as a sync does. `CONTROL=1` runs `ogv sync` before the switch."""

# Known issue: When `ogv switch --new` brings in a directory move, it silently leaves your unlanded new file in the old directory. [wrong answer]

from desk import *

ada, hers, his = up(), ROOT / "hers", ROOT / "his"
create(ada, {"src/a.py": "a = 1\n", "src/b.py": "b = 2\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], hers), cli("clone", os.environ["OGV_URL"], his, who="bob")
put(his / "src/new.py", "from . import a\n")
cli("mv", "src", "lib", cwd=hers), cli("land", "-m", "Move", cwd=hers)

CONTROL and cli("sync", cwd=his)
switch = execute("switch", "fix", "--new", cwd=his)
said = switch.stdout + switch.stderr
if "new.py" in said:
    verdict(True, said)
need(switch.returncode == 0, said)
cli("land", "-m", "Add a module", cwd=his), run("submit", cwd=his)
paths = sorted(tree(ada))
verdict("src/new.py" not in paths, paths, repr(said), ada.conflicts())
