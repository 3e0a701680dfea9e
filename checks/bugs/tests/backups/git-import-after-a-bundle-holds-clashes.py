# Input: after a backup, Git's history is imported, and Ada edits a line of `a` and deletes `gone`. A copy is restored from the backup, and
#   catches up with `bundle import`. Git then changes that line and another of `a`, and edits `gone`. That is imported into the copy.
# Without the fix: exit status 0. `gone` is back, with no conflict. Git's edit of `a` becomes a second file that waits for that path.
# Right: both are held in conflicts, as they are in the original cluster.
from clusterlab import *

git(".", "init", "-b", "main", "g")
c = Cluster(*ONE)
commit("a", "1\n2\n3\n4\n5\n6\n")
commit("gone", "old\n")
ada = c.client("ada")
cli("bundle", "export", "1.bundle", "--url", c.url())
cli("git", "import", "g", "--url", c.url())
ada.latest()
ada.land(ada.read("a").splice(0, 1, "ada\n"), message="edit")
ada.land(ada.read("gone").delete(), message="delete")
cli("bundle", "export", "2.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", f"{ROOT}/{2 if CONTROL else 1}.bundle", name="copy")
cli("bundle", "import", "2.bundle", "--url", copy.url())
copy.tree() == c.tree() or unset("the copy did not catch up")
commit("a", "from git\n2\n3\n4\n5\nalso from git\n")
commit("gone", "edited in git\n")
cli("git", "import", "g", "--url", c.url())
cli("git", "import", "g", "--url", copy.url())
want, got = [(each.tree(), sorted(each.conflicts())) for each in (c, copy)]
verdict(got == want, f"the copy has {got}, and the original {want}")
