"""Twenty agents land 600 quick edits while the mirror is down, and each adds a line to one file of 1 MB. It is started again.
Wrong: `git blame` gives those lines to the exporter. Right: each has its author. `CONTROL=1` has a file of 0.1 MB."""

import threading
from concurrent.futures import ThreadPoolExecutor

from single import *

serve()
M, names = ROOT / "m.git", [f"agent{n}" for n in range(20)]
fill({"shared": "".join(f"{n:0999}\n" for n in range(100 if CONTROL else 1000))})
agents = {name: ogv.connect(key=key(name, "--agent")) for name in names}
cli("git", "export", M)
turn = threading.Lock()


def work(name):
    who = agents[name]
    for n in range(30):
        who.land(ogv.create(f"{name}/{n}", "new\n"), message="Add")
        if n == 10:
            with turn:
                who.latest(), who.land(who.read("shared").append(f"{name}\n"), message="Edit")


list(ThreadPoolExecutor(20).map(work, names))
start([OGV, "git", "export", M, "--follow"], stdout=subprocess.PIPE).stdout.readline()
authors = {it[7:] for it in git(M, "blame", "--porcelain", "ogv", "--", "shared").split("\n") if it[:7] == "author "}
verdict(authors >= set(names), authors)
