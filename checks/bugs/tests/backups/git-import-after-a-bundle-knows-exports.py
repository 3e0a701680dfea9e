# Input: Ada lands a line after a backup. It is exported, Git merges the export, and the line is undone in ogv. A copy is restored
#   from the backup, and catches up with `bundle import` to the same digests. Git's branch is imported there.
# Without the fix: the export is taken for a new commit. The undone line is back, under the exporter's name.
# Right: "exports that Git has merged are not imported again, ... and work that was undone in ogv meanwhile stays undone".
from clusterlab import *

git(".", "init", "-b", "main", "g")
c = Cluster(*ONE)
commit("a", "one\n")
cli("git", "import", "g", "--url", c.url())
ada = c.client("ada")
cli("bundle", "export", "1.bundle", "--url", c.url())
landed = ada.land(ada.read("a").append("a mistake\n"), message="oops")
cli("git", "export", "g", "--url", c.url())
git("g", "merge", "ogv")
commit("b", "unrelated\n")
ada.undo(landed.op)
cli("bundle", "export", "2.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", f"{ROOT}/{2 if CONTROL else 1}.bundle", name="copy")
cli("bundle", "import", "2.bundle", "--url", copy.url())
copy.cat("a") == "one\n" or unset("the copy did not catch up")
status, answer = run("git", "import", "g", "--url", copy.url())
lines = [(line["author"], line["text"]) for line in cli("blame", "a", "--url", copy.url())["lines"]]
verdict(copy.cat("a") == "one\n", f"the import exits {status}, and a has {lines}")
