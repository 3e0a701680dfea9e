"""Ada writes a password to an ignored file, gives that an unrelated name with a plain `mv`, and lands.
Right: it stays out. `CONTROL=1` runs `ogv status` before the `mv`."""

# Known issue: If a plain `mv` gives an ignored file an unrelated name before any command has seen it, it lands as a new file, as in Git. Read the new files that `land` names. [security]

from desk import *

ada, copy = up(), ROOT / "copy"
create(ada, {".gitignore": "/local.yml\n"})
cli("clone", os.environ["OGV_URL"], copy)
put(copy / "local.yml", "password: hunter2\n")
CONTROL and (time.sleep(0.1), cli("status", cwd=copy))
(copy / "local.yml").rename(copy / "notes.yml"), put(copy / "work", "work\n")
cli("land", "-m", "Work", cwd=copy)
verdict("notes.yml" not in tree(ada), list(tree(ada)))
