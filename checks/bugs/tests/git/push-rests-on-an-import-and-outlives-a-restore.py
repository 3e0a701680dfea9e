"""A repository with SHA-256 ids is imported, and its open pull request is pushed from where it is. Then the cluster is restored
from a backup that lacks a later push.
Right: the pull request lands on what came since. After the restore the lost work can be pushed again, and a mirror that has lost
nothing takes pushes at once."""

from pushing import *

ada = up()
git(ROOT, "init", "-qb", "main", "--object-format=sha256", "old")
for branch, path in ("main", "f"), ("main", "g"), ("pull", "h"):
    git("old", "checkout", "-qB", branch), put(f"old/{path}", f"{path}\n")
    git("old", "add", "-A"), git("old", "commit", "-qm", path)
git("old", "rebase", "-q", "--onto", "main~1", "main", "pull")
cli("git", "import", "old", "--rev", "main")
git("old", "push", f"ogv::{os.environ['OGV_URL']}", "pull")
git("old", "commit", "-q", "--amend", "-m", "Amended")
git("old", "push", "--force", f"ogv::{os.environ['OGV_URL']}", "pull")
ada.latest(), ada.submit("pull")
expect(tree(ada) == {"f": "f\n", "g": "g\n", "h": "h\n"}, tree(ada))

git(ROOT, "clone", "-q", "--bare", "old", MIRROR), export()
bob = Clone("bob", "--branch", "main")
safe = bob("rev-parse", "HEAD")
cli("bundle", "export", "backup")
shutil.copytree(MIRROR, ROOT / "copy.git")
bob.commit({"lost": "lost\n"}), bob.push("HEAD:main"), export(), bob.start_over()
bob.commit({"later": "later\n"})

os.environ["OGV_URL"] = cluster_up("restored", *ONE, "--restore", "backup")[0]["url"]
ada = ogv.connect()
bob("config", "remote.origin.pushurl", f"ogv::{os.environ['OGV_URL']}")
bob.is_refused("HEAD:main", "whose cut this cluster lacks", "-o base=")
bob.push("-o", f"base={safe}", "HEAD:recovered")
expect(set(tree(ada.on("recovered"))) == {"f", "g", "h", "lost", "later"}, tree(ada.on("recovered")))

shutil.rmtree(MIRROR), (ROOT / "copy.git").rename(MIRROR)
spawn(OGV, *EXPORT, "--follow", stdout=subprocess.PIPE).stdout.readline()
bob.start_over(), bob.commit({"new": "new\n"}), bob.push("HEAD:main")
verdict(set(tree(ada)) == {"f", "g", "h", "new"}, tree(ada))
