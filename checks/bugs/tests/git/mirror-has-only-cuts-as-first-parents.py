"""Agents make random branches, which share some files, and a queue merges them in batches. Two of them share a branch.
One batch is followed by a rush. A mirror gets all that.
Right: each first-parent commit has the tree of its token. Each branch of a calm batch has a commit with just its change.
`git blame` gives each line to its author, also in the rush. An import of the mirror brings nothing."""

import random
import re
from concurrent.futures import ThreadPoolExecutor

from desk import *

ada, rng, names = up(), random.Random(int(os.environ.get("SEED", 1))), ["bob", "cy", "dan", "eve"]
own = {f"{name}/{n}": f"ada {name} {n}\n" for name in names for n in range(5)}
create(ada, own | {f"shared{n}": "".join(f"ada {it}\n" for it in range(90)) for n in range(2)})
new_key("ci", "--agent")
agents, files_of = {name: agent(ada, name) for name in names}, {}


def batch(turn):
    for place, (name, who) in enumerate(agents.items()):
        who.latest(), who.start_branch(branch := f"{name}{turn}")
        work, path, shared = who.on(branch), f"{name}/{turn}", f"shared{rng.randrange(2)}"
        file, new = work.read(path), f"{path}.new"
        at = work.read(shared).text.split("\n").index(f"ada {20 * place + 3 * turn + 1}")
        edit, paths = rng.choice([(file.delete(), []), (file.move(path + ".moved"), [path + ".moved"])])
        line = f"{name} {turn}\n"
        work.land(work.read(shared).splice(at, at, line), edit, ogv.create(new, f"{name} new {turn}\n"), message="Work")
        files_of[branch] = {shared, path, new, *paths}
        cli("approve", branch)


def merge():
    need(len(cli("queue", "--as", "unit", "--once", "--", "true", who="ci")["merged"]) > 1, "there was no batch")


def follow():
    mirror = spawn(OGV, "git", "export", ROOT / "m.git", "--follow", stdout=subprocess.PIPE)
    need(mirror.stdout.readline(), "the mirror has failed")
    mirror.kill(), mirror.wait()


for turn in range(3):
    batch(turn), merge()
agents["bob"].start_branch("pair")
for name in "bob", "cy":
    agents[name].latest(), agents[name].on("pair").land(ogv.create(f"pair-{name}", f"{name} pair\n"), message="Pair")
ada.latest(), ada.submit("pair")
follow()
wrong = []
for branch, files in files_of.items():
    found = git("m.git", "log", "--no-renames", "--name-only", "--format=%an", f"--grep=^Merge {branch}", "ogv").split()
    wrong += [] if sorted(found) == sorted([branch[:-1], *files]) else [(branch, found)]

batch(3)
with ThreadPoolExecutor(20) as pool:
    rush = lambda n: agents["bob"].land(ogv.create(f"rush/{n}", f"bob {n}\n"), message="Add")
    jobs = [pool.submit(merge) if n == 400 else pool.submit(rush, n) for n in range(1200)]
[it.result() for it in jobs]
follow()

for commit in git("m.git", "rev-list", "--first-parent", "ogv").split():
    token = re.search("Ogv-Token: (.*)", git("m.git", "log", "-1", "--format=%B", commit))
    files = {it.path: it.text for it in ada.at(token[1]).checkout()} if token else {}
    texts = {path: text for path, text in files.items() if not path.startswith("rush/")}
    is_cut = token and sorted(git("m.git", "ls-tree", "-r", "--name-only", commit).split()) == sorted(files)
    if not is_cut or any(git("m.git", "show", f"{commit}:{path}") != texts[path].strip() for path in texts if "shared" in path):
        wrong.append(commit)
for path in [it for it in tree(ada) if not it.startswith("rush/") and not it.endswith(".moved")]:
    rows = git("m.git", "blame", "--line-porcelain", "ogv", "--", path).split("\n")
    lines = zip((it[1:] for it in rows if it[0] == "\t"), (it[7:] for it in rows if it[:7] == "author "), strict=True)
    wrong += [(path, line, author) for line, author in lines if line.split()[0] != author]
git("m.git", "fsck", "--strict")
before, said = tree(ada), cli("git", "import", "m.git", "--rev", "ogv")
verdict(not wrong and tree(ada) == before and not said["commits"] and not said["clashes"], wrong, said)
