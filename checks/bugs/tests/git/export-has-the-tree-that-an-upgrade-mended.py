"""A node of 0.4.0 had two entries of CHANGELOG.md in another order than a full replay, as in
decisions/entries-beside-an-edited-heading-read-alike-everywhere.py, and that was exported to Git.
The node is upgraded by the changelog's steps, with `git gc`, and `verify` passes. Another file changes, and the tree is tagged and exported.
Wrong: the new commit and its tag still have the old order, which their cut has not.
Right: an export has the tree of its cut.
CONTROL=1 exports to a new repository."""

from single import *

unpack("copy-and-mirror-of-a-0.4-replica-that-differed")
serve()
cli("verify", "--every-region", "--timeout", "60")
git("mirror", "gc")
repo = ogv.connect()
repo.land(repo.read("other").write("new\n"), message="After the upgrade")
cli("tag", "v1")
mirror = "new" if CONTROL else "mirror"
cli("git", "export", mirror, "--tags")
exported, text = git(mirror, "show", "v1:CHANGELOG.md"), cli("cat", "CHANGELOG.md", "--at", "v1")["text"]
verdict(exported == text.strip(), f"at v1, Git has {exported!r}, and ogv {text!r}")
