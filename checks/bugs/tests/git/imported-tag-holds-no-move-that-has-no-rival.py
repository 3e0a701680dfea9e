"""Bob moves a file in his working copy. Meanwhile an import with `--tags` visits an older branch's tag, which lacks that file.
Wrong: his land is held. Right: it lands. `CONTROL=1` has no tag on that branch."""

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


commit({"other": "old\n"})
git(G, "switch", "-qc", "maint"), commit({"other": "fixed\n"})
CONTROL or git(G, "tag", "v1.1")
git(G, "switch", "-q", "main"), commit({"app": numbers(9)})
cli("git", "import", G, "--tags")
bob = clone("bob", "--key", key("bob"))
(bob / "app").rename(bob / "moved")
git(G, "merge", "-q", "--no-edit", "maint"), cli("git", "import", G, "--tags")
landed = cli("land", "-m", "Move", cwd=bob)
verdict(not landed["held"], landed["files"])
