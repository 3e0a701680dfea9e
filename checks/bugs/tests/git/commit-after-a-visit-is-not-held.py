"""A later import visits a tag, and then brings a commit that changes a line which the tag has in an older form. The tag has a large
file, so the visit is sent by itself, and its return together with that commit.
Wrong: the commit is held. Right: the tree is Git's, with no conflict."""

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


commit({"a": "1\n", "large": "\0" + os.urandom(3 << 20).hex()})
git(G, "switch", "-qc", "side"), commit({"b": "1\n"}), git(G, "tag", "v1")
git(G, "switch", "-q", "main"), commit({"a": "2\n", "large": "\0"}), cli("git", "import", G)
git(G, "merge", "-q", "--no-edit", "side"), commit({"a": "3\n"})
cli("git", "import", G, "--tags")["tags"] or unset("the tag was not made")
verdict(cli("cat", "a")["text"] == "3\n" and not cli("conflicts")["conflicts"], cli("cat", "a")["text"])
