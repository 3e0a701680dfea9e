"""Bob edits a line in his working copy. Meanwhile an import with `--tags` brings the merge of a tagged maintenance branch,
which changes only another file. Bob lands.
Wrong: he is held, as "someone else changed the same lines": the tree has visited the tag, and returned. Right: he lands.
`CONTROL=1` has no tag on that branch."""

# Known issue: Importing a merged, tagged maintenance branch with `--tags` can cause an unrelated edit in progress to be held as conflicting. [broken promise]

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


commit({"app": "limit = 1\n", "other": "old\n"})
git(G, "switch", "-qc", "maint"), commit({"other": "fixed\n"})
CONTROL or git(G, "tag", "v1.1")
git(G, "switch", "-q", "main"), commit({"app": "limit = 2\n"})
cli("git", "import", G, "--tags")
bob = clone("bob", "--key", key("bob"))
put(bob / "app", "limit = 3\n")
git(G, "merge", "-q", "--no-edit", "maint"), cli("git", "import", G, "--tags")
landed = cli("land", "-m", "Raise", cwd=bob)
verdict(not landed["held"], landed["files"])
