"""Ada adds `src/new`. In Git one commit moves all of `src` to `lib`, and a later one deletes two of its four files.
Wrong: if one run imports both, her file stays alone in `src`, with no conflict and no word.
Right: it follows, waits in a conflict, or is listed under `not_followed`. `CONTROL=1` imports after each commit."""

# Known issue: If one Git import moves a directory and then deletes half its files, a file added in ogv is silently left behind. [wrong answer]

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
write(G, {f"src/{name}": numbers(8).replace("<", name) for name in "abcd"})
git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
cli("git", "import", G)
repo.land(ogv.create("src/new", "new\n"), message="Add")
git(G, "mv", "src", "lib"), git(G, "commit", "-qm", "Move")
CONTROL and cli("git", "import", G)
git(G, "rm", "-q", "lib/a", "lib/b"), git(G, "commit", "-qm", "Tidy")
said = cli("git", "import", G)
repo.latest()
paths = [it.path for it in repo.ls()]
verdict("lib/new" in paths or bool(repo.conflicts() or said["not_followed"]), paths, said)
