"""Two agents land 600 edits within a few seconds, in the same files, while the mirror is down. It is started again.
Wrong: `git blame` gives their lines to the exporter. Right: each line has its author there too."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from single import *

serve()
M, paths = ROOT / "m.git", [f"f{n}" for n in range(20)]
fill(dict.fromkeys(paths, "admin\n"))
agents = {name: ogv.connect(key=key(name, "--agent")) for name in ("ada", "bob")}
cli("git", "export", M)


def work(path):
    for n in range(15):
        for name, who in agents.items():
            who.latest(), who.land(who.read(path).append(f"{name} {n}\n"), message="Edit")


list(ThreadPoolExecutor(20).map(work, paths))
start([OGV, "git", "export", M, "--follow"], stdout=subprocess.PIPE).stdout.readline()
rows = [row for path in paths for row in git(M, "blame", "--line-porcelain", "ogv", "--", path).split("\n")]
ours, gits = [it.split()[0] for it in rows if it[0] == "\t"], [it[7:] for it in rows if it[:7] == "author "]
verdict(len(ours) == 620 and ours == gits, "(author, Git's author):", Counter(zip(ours, gits, strict=True)))
