"""510 agents each land three quick files while the mirror is down. It is started again. That is more authors than get commits in a rush.
Right: Git has every file, in a commit that is its author's or names them. `ogv blame` has the authors."""

import re
from concurrent.futures import ThreadPoolExecutor

from desk import *

ada = up()
create(ada, {"start": "\n"}), cli("git", "export", "m.git")
agents = {f"agent{n}": agent(ada, f"agent{n}") for n in range(510)}
paths = [f"{name}/{n}" for n in range(3) for name in agents]
land = lambda path: agents[path.split("/")[0]].land(ogv.create(path, "new\n"), message="Add")
list(ThreadPoolExecutor(30).map(land, paths))
spawn(OGV, "git", "export", ROOT / "m.git", "--follow", stdout=subprocess.PIPE).stdout.readline()

credited = set()
for commit in git("m.git", "log", "--format=%x00Co-authored-by: %an <%n%B", "--name-only", "ogv").split("\0"):
    named = set(re.findall(r"^Co-authored-by: (.*) <", commit, re.MULTILINE))
    credited |= {path for path, name in re.findall(r"^((agent\d+)/\d)$", commit, re.MULTILINE) if name in named}
wrong = [path for path in paths[::100] if cli("blame", path)["lines"][0]["author"] != path.split("/")[0]]
verdict(credited == set(paths) and not wrong, sorted(set(paths) - credited), wrong)
