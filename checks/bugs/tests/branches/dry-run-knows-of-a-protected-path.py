"""Ada edits `src/f` in her working copy, and `src` is protected. She runs `ogv land --dry-run`, and then `ogv land`.
Wrong: the dry run says "Would land", and the land is refused. Right: the two agree.
With CONTROL=1 no path is protected."""

# Known issue: `ogv land --dry-run` says "Would land" for an edit to a protected path that the real land refuses. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.import_files({"src/f": "old\n"})
CONTROL or cli("protect", "src")
copy = c.clone("ada")
put("ada/src/f", "new\n")
foreseen, done = (execute("land", "-m", "Edit", *more, cwd=copy) for more in (["--dry-run"], []))
is_promised = foreseen.returncode == 0 and "protected" not in foreseen.stdout + foreseen.stderr
verdict(is_promised == (done.returncode == 0), foreseen.stdout, "and then:", done.stdout, done.stderr)
