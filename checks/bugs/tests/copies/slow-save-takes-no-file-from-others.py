"""A tool removes a file, and writes it again only after a land of another file has ended.
Right: others have the file throughout. `CONTROL=1` ends the save first."""

# Known issue: If a tool removes a file and takes over 200 ms to write it again, a land in between deletes it for everyone, as it cannot be told from `rm`. Land again, which restores it, or name the paths that you land. [wrong answer]

from desk import *

ada = up()
create(ada, {"plan": numbers(9), "count": "0\n"})
cli("clone", os.environ["OGV_URL"], "copy")
put("copy/count", "1\n"), (ROOT / "copy/plan").unlink()
CONTROL and put("copy/plan", numbers(9))
cli("land", "-m", "Count", cwd=ROOT / "copy")
verdict("plan" in tree(ada), list(tree(ada)))
