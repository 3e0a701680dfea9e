"""Ada's work is exported, and the cluster is restored from an older backup. `git import --rev ogv` brings the work back, as the manual says.
Ada then rewrites her line and deletes her file.
Wrong: each export is refused, as the cluster "has lost" that work, until she takes her new changes back. Right: they are exported.
With CONTROL=1 other work is exported before her changes."""

from rescue import *

serve("ada")
ada = who("ada")
ada.land(ogv.create("f", "a\nb\n"), message="Start")
cli("git", "export", "m.git"), cli("bundle", "export", "old.bundle")
ada.land(ada.read("f").append("limit = 1\n"), ogv.create("draft", "draft\n"), message="Work")
cli("git", "export", "m.git")
use_restored("old.bundle")
cli("git", "import", "m.git", "--rev", "ogv")
CONTROL and land_unrelated()
cli("git", "export", "m.git")
ada = who("ada")
ada.latest()
ada.land(ada.read("f").replace("limit = 1", "limit = 2"), ada.read("draft").delete(), message="Go on")
answer = run("git", "export", "m.git")
verdict(not answer[0] and "limit = 2" in git("m.git", "show", "ogv:f"), answer)
