"""A later import brings thirty merges of tagged branches, with a change of one line between each two. It is killed again and again.
Wrong: a commit that follows a visit to a tag is held. Right: the tree is Git's, with every tag and no conflict."""

from single import *

serve()
G, repo = ROOT / "g", ogv.connect()
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


commit({"a": "start\n", "b": "start\n"}), cli("git", "import", G)
for n in range(30):
    git(G, "switch", "-qc", f"side{n}"), commit({"b": f"{n}\n"}), git(G, "tag", f"v{n}")
    git(G, "switch", "-q", "main"), commit({"a": f"{n}\n", f"new{n}": f"{n}\n"})
    git(G, "merge", "-q", "--no-edit", f"side{n}")
for _ in range(20):
    before, importer = repo.latest(), start([OGV, "git", "import", G, "--tags"], stdout=subprocess.DEVNULL)
    until(lambda: repo.latest() != before or importer.poll() is not None, 30, 0.001)
    importer.kill(), importer.wait()
until(lambda: execute("git", "import", G, "--tags").returncode != 75, 30), repo.latest()
unlike = [it.path for it in repo.checkout() if it.text != (G / it.path).read_text()]
tags = len(cli("tag")["tags"])
verdict(tags == 30 and not unlike and not repo.conflicts(), f"{tags} tags; unlike Git's: {unlike}")
