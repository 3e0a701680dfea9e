"""A mirror runs into the repository that is imported from. Six agents each land a file while an import brings 30 commits.
The mirror is never 500 operations behind.
Wrong: a change that shares a pack with an imported commit is in a commit of the exporter's, which names neither its author nor
its message. Right: the commit that adds a file names its author. `CONTROL=1` lets each import end first."""

# Known issue: A change that lands during a Git import can be mirrored under the exporter's name, without its author or message. [wrong answer, race]

from concurrent.futures import ThreadPoolExecutor

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
commit = lambda text: (put(G / "gits", text), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit"))
commit("start\n"), cli("git", "import", G)
agents = {f"agent{n}": ogv.connect(key=key(f"agent{n}", "--agent")) for n in range(6)}
start([OGV, "git", "export", G, "--follow"], stdout=subprocess.DEVNULL)

for turn in range(3 if CONTROL else 12):
    for n in range(30):
        commit(f"{turn} {n}\n")
    importer = start([OGV, "git", "import", G], stdout=subprocess.DEVNULL)
    CONTROL and importer.wait()

    def work(name):
        for n in range(20):
            agents[name].land(ogv.create(f"{name}/{turn}-{n}", f"{name} {turn} {n}\n"), message="Add")
            time.sleep(0.02)

    list(ThreadPoolExecutor(6).map(work, agents)), importer.wait(60)
    repo.land(ogv.create(f"end{turn}", "x\n"), message="End")
    look = ["git", "-C", G, "cat-file", "-e", f"ogv:end{turn}"]
    until(lambda: not subprocess.run(look, capture_output=True).returncode, 60) or unset("the mirror is behind")
    for entry in git(G, "log", "--first-parent", "--name-only", "--format=%x01%an%n%B%x02", "ogv").split("\x01")[1:]:
        about, paths = entry.split("\x02")
        if unnamed := [it for it in paths.split() if "/" in it and it.split("/")[0] not in about]:
            verdict(False, unnamed, "came in a commit by", about)
verdict(True)
