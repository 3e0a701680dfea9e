# Known issue: If an import is killed while the tree visits a tag, and someone edits a file before the next run, that file keeps the tag's old lines. The next import reports no clash. [lost work]

"""Bea's commit on main sets `safe = yes`. An import with `--tags` then brings the merge of an older, tagged branch, and is
killed while the tree visits that tag. Bob changes another line of the file, and the import is run again.
Wrong: it ends with no clash or conflict, and the file has `safe = no` for good. Right: Bea's line is back, or waits in a conflict.
`CONTROL=1` has Bob edit after the second run."""

from single import *

serve()
G, bob = ROOT / "g", ogv.connect(key=key("bob"))
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


def version(safe):
    """The many files make the return take a while."""
    return {"app": f"top\nb\nc\nd\nsafe = {safe}\n"} | {f"p/{n}": f"{n} {safe}\n" for n in range(1500)}


def app():
    bob.latest()
    return bob.read("app")


commit(version("no"))
git(G, "switch", "-qc", "maint"), commit({"other": "fixed\n"}), git(G, "tag", "v1.1")
git(G, "switch", "-q", "main"), commit(version("yes"))
cli("git", "import", G, "--tags")
git(G, "merge", "-q", "--no-edit", "maint")
importer = start([OGV, "git", "import", G, "--tags"], stdout=subprocess.DEVNULL)
while importer.poll() is None and "= no" not in app().text:
    pass
importer.kill(), importer.wait()
"= no" in app().text or unset("the kill missed the visit")
CONTROL and cli("git", "import", G, "--tags")
bob.land(app().replace("top", "bob"), message="Edit")
clashes = cli("git", "import", G, "--tags")["clashes"]
verdict("safe = yes" in app().text or cli("conflicts")["conflicts"], repr(app().text), "clashes:", clashes)
