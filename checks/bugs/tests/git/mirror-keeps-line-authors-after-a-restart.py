"""Two agents land 600 edits within a few seconds, each in its own files, while the mirror is down. It is started again.
Wrong: `git blame` gives all their lines to the exporter, and their messages are nowhere in Git.
Right: each line has its author there too. `CONTROL=1` lands 400."""

# Known issue: A mirror restarted 600 edits behind credits them all to the exporter in Git and omits their messages. [wrong answer]

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from single import *

serve()
M, paths = ROOT / "m.git", [f"{name}/{n}" for name in ("ada", "bob") for n in range(10)]
fill(dict.fromkeys(paths, ""))
agents = {name: ogv.connect(key=key(name, "--agent")) for name in ("ada", "bob")}
cli("git", "export", M)


def work(path):
    who = agents[path[:3]]
    for n in range(20 if CONTROL else 30):
        who.land(who.read(path).append(f"{path} {n}\n"), message="Edit")


list(ThreadPoolExecutor(20).map(work, paths))
start([OGV, "git", "export", M, "--follow"], stdout=subprocess.PIPE).stdout.readline()
blamed = lambda path: git(M, "blame", "--line-porcelain", "ogv", "--", path).split("\n")
got = Counter((path[:3], it[7:]) for path in paths for it in blamed(path) if it[:7] == "author ")
verdict(got and all(ours == gits for ours, gits in got), "(author, Git's author):", got)
