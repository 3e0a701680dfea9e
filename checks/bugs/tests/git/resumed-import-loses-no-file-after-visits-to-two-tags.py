"""Main renames `old` to `app`. An older branch has two tags: the first has `old`, and the second only an `app` of its own.
An import with `--tags` ends while the tree visits the second. A backup of that moment stands in for the kill. Ada edits `app`.
Wrong: the next import lists no clash, and main's file is in neither the tree nor a conflict.
Right: it is back, or waits in a conflict. With CONTROL=1 there is no first tag.
"""

from desk import *


def commit():
    git("g", "add", "-A"), git("g", "commit", "-qm", "Commit")


up()
git(".", "init", "-qb", "main", "g")
put("g/old", numbers(5)), commit()
git("g", "switch", "-qc", "maint"), put("g/fix", "fix\n"), commit(), CONTROL or git("g", "tag", "v1.1")
git("g", "rm", "-q", "old"), put("g/app", "side\n"), commit(), git("g", "tag", "v1.2")
git("g", "switch", "-q", "main"), git("g", "mv", "old", "app"), commit()
cli("git", "import", "g")
git("g", "merge", "-s", "ours", "-m", "Merge", "maint"), cli("git", "import", "g", "--tags")
cli("bundle", "export", "visit", "--at", "v1.2"), cli("cluster", "down", "c")

os.environ["OGV_URL"] = cluster_up("copy", *ONE, "--restore", ROOT / "visit")[0]["url"]
ada = ogv.connect()
need(ada.read("app").text == "side\n", "the backup missed the visit")
ada.land(ada.read("app").append("ada\n"), message="Edit")
clashes, files = cli("git", "import", "g", "--tags")["clashes"], tree(ada)
verdict(numbers(5) in files["app"] or ada.conflicts(), "clashes:", clashes, files)
