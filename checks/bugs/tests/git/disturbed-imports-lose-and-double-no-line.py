# Input: Git and people change the same files. Each import brings several commits and a merge. Imports are killed, people keep
# all sides while they run, and Git merges exports while its edits are held. No two lines have one text.
# Right: once all is kept, each line that nobody removed is there, and none is there twice.
# SEED chooses another story, and WAYS only some of the disturbances.
import itertools
import random
from collections import Counter

from single import *

rng = random.Random(int(os.environ.get("SEED", 1)))
WAYS = os.environ.get("WAYS", "kill decide export").split()
PATHS, G = [f"f{n}" for n in range(20)], ROOT / "g"
serials, written, removed, done = itertools.count(), set(), set(), Counter()
stories = {path: [] for path in PATHS}


def changed(path, text, who):
    lines, new = text.split(), f"{who}{next(serials)}"
    at, count = rng.randrange(len(lines) + 1), rng.randrange(2)
    removed.update(lines[at : at + count])
    written.add(new)
    lines[at : at + count] = [new]
    stories[path].append(f"{who}: {' '.join(lines)}")
    return "\n".join(lines) + "\n"


def commit():
    for path in rng.sample(PATHS, 7):
        put(G / path, changed(path, (G / path).read_text(), "G"))
    git(G, "commit", "-qam", "Commit")


def edit():
    for path in rng.sample(PATHS, 10):
        file = repo.read(path)
        repo.land(file.write(changed(path, file.text, "P")), message="Edit")


def merge(branch):
    git(G, "merge", "-q", "--no-ff", "--no-commit", branch)
    for path in PATHS:
        lines = dict.fromkeys((G / path).read_text().split())
        put(G / path, "\n".join(lines) + "\n")
        stories[path].append(f"merge of {branch}: {' '.join(lines)}")
    git(G, "commit", "--allow-empty", "-qam", "Merge")


def look(what):
    repo.latest()
    files = repo.checkout()
    for file in files:
        stories[file.path].append(f"{what}: {' '.join(file.text.split())}")
    return Counter(line for file in files for line in file.text.split())


def keep_all(conflicts):
    for conflict in conflicts:
        with contextlib.suppress(ogv.Error):
            saved = repo.decide(conflict, keep_all=True).saved
            done["decisions"] += saved
            stories[conflict.path].append(f"all ({saved}): {' '.join(repo.read(conflict.path).text.split())}")


def bring():
    for _ in range(3 if "kill" in WAYS else 1):
        token, conflicts = repo.latest(), repo.conflicts()
        importer = start([OGV, "git", "import", G], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while importer.poll() is None and repo.latest() == token:
            time.sleep(0.001)
        if "decide" in WAYS:
            keep_all(rng.sample(conflicts, min(len(conflicts), 2 if "kill" in WAYS else 10)))
        if "kill" in WAYS:
            time.sleep(rng.random() / 30)
            importer.kill()
        done["kills"] += importer.wait() < 0
    cli("git", "import", G)
    look("imported")


server = serve()
repo = ogv.connect()
git(ROOT, "init", "-q", "-b", "main", G)
put(G / ".git/info/attributes", "* merge=union\n")
write(G, {path: "".join(f"{path}{letter}\n" for letter in "abcdefghij") for path in PATHS})
git(G, "add", ".")
git(G, "commit", "-qm", "Base")
cli("git", "import", G)
written.update(look("base"))
for turn in range(5):
    edit()
    commit()
    if "export" in WAYS and not run("git", "export", G, "--branch", f"ogv{turn}").returncode:
        merge(f"ogv{turn}")
        done["exports"] += 1
    edit()
    git(G, "switch", "-qC", "side")
    commit()
    git(G, "switch", "-q", "main")
    commit()
    merge("side")
    commit()
    bring()
    keep_all(it for it in repo.conflicts() if rng.random() < 0.2)
for _ in range(10):
    keep_all(repo.conflicts())
tree = look("end")
lost, doubled = written - removed - set(tree), {line for line, count in tree.items() if count > 1}
for story in [it for it in stories.values() if (lost | doubled) & set(" ".join(it).split())][:2]:
    print(*story, "", sep="\n")
done["decisions"] or unset("nothing was held")
verdict(not (lost or doubled or repo.conflicts()), f"lost: {lost}; doubled: {doubled};", dict(done))
