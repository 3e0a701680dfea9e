"""Two agents land 600 quick edits in the same files while the mirror is down, and one of the files is moved. It is started again.
Wrong: `git blame` gives their lines in that file to the exporter. Right: each line has its author. `CONTROL=1` leaves the move out."""

from concurrent.futures import ThreadPoolExecutor

from single import *

serve()
M, paths = ROOT / "m.git", [f"f{n}" for n in range(20)]
fill({path: f"admin {path}\n" * 100 for path in paths})
agents = {name: ogv.connect(key=key(name, "--agent")) for name in ("ada", "bob")}
cli("git", "export", M)
w, moved = clone("w"), "f0" if CONTROL else "moved"


def work(path):
    for n in range(15):
        for name, who in agents.items():
            who.latest(), who.land(who.read(path).append(f"{name} {n}\n"), message="Edit")


list(ThreadPoolExecutor(20).map(work, paths))
CONTROL or (cli("sync", cwd=w), (w / "f0").rename(w / moved), cli("land", "-m", "Move", cwd=w))
start([OGV, "git", "export", M, "--follow"], stdout=subprocess.PIPE).stdout.readline()
rows = git(M, "blame", "--line-porcelain", "ogv", "--", moved).split("\n")
ours, gits = [it.split()[0] for it in rows if it[0] == "\t"], [it[7:] for it in rows if it[:7] == "author "]
verdict(len(ours) == 130 and ours == gits, "(author, Git's author):", set(zip(ours, gits, strict=True)))
