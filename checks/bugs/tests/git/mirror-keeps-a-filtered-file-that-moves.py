"""Git has a notebook under `filter=nbstripout`. Its directory is moved in ogv, with no change to its bytes, and a mirror runs.
Wrong: the branch has the notebook at neither path, so merging the mirror deletes it in Git. The warning only says that the branch
"lacks its changes".
Right: "The branch keeps its last good version of that file" (git.md).
`CONTROL=1` edits the notebook instead."""

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
write(G, {".gitattributes": "*.ipynb filter=nbstripout\n", "old/model.ipynb": "rate = 1\n"})
git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
cli("git", "import", G), repo.latest()
edit = repo.read("old/model.ipynb").write("rate = 2\n") if CONTROL else ogv.move_directory("old", "new")
repo.land(edit, ogv.create("news", "Tidied\n"), message="Tidy")
mirror = start([OGV, "git", "export", G, "--follow"], stdout=subprocess.PIPE)
mirror.stdout.readline() or unset("the mirror did not start")
paths = git(G, "ls-tree", "-r", "--name-only", "ogv").split()
verdict(any(it.endswith("model.ipynb") for it in paths), "the branch has", paths)
