"""Someone tags `release`. Git gets a commit with a new file, which is imported, and the tree is exported.
Then comes git.md's own line, `ogv git export REPO --at release`. Git merges the branch `ogv`, and that is imported.
Wrong: the tag's export descends from Gil's commit and lacks its file. The merge silently deletes it in Git, and the import deletes it
in ogv too, although "exports that Git has merged are not imported again". Work done in ogv after the tag is spared.
Right: the file stays in ogv. The export may be refused.
`CONTROL=1` leaves out the first export."""

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
write(G, {"f": numbers(9)})
git(G, "add", "-A"), git(G, "commit", "-qm", "Start")
cli("git", "import", G), repo.latest()
repo.land(repo.read("f").replace("<0>", "before"), message="Before the release")
repo.tag("release")

write(G, {"gils": "work\n"})
git(G, "add", "-A"), git(G, "commit", "-qm", "Gil")
cli("git", "import", G), repo.latest()
repo.land(ogv.create("adas", "work too\n"), message="After the release")
if not CONTROL:
    cli("git", "export", G)
said = run("git", "export", G, "--at", "release")

git(G, "merge", "--no-ff", "-m", "Merge the release", "ogv")
cli("git", "import", G), repo.latest()
paths = [it.path for it in repo.ls()]
verdict(paths == ["adas", "f", "gils"], f"ogv has {paths}, and the export said", said.stdout, said.stderr)
