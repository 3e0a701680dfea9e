"""A project is imported, and its own repository becomes the mirror. The first push is to a branch.
Wrong: no reviewer can fetch that until main changes. Right: the mirror has it, and its author
goes on from it in a new clone, with no `--force`."""

from pushing import *

ada = up()
git(ROOT, "init", "-qb", "main", "old"), put("old/a", "a\n")
git("old", "add", "."), git("old", "commit", "-qm", "First")
git(ROOT, "clone", "-q", "--bare", "old", MIRROR), cli("git", "import", MIRROR)
bob = Clone("bob")
bob.commit({"b": "b\n"}), bob.push("HEAD:fix")
exported = export("--open-branches")
need(not exported["new"], exported)
bob("fetch", "origin", "branches/fix")
expect(bob("diff", "HEAD", "FETCH_HEAD") == "")
later = Clone("later", who="bob")
later("fetch", "origin", "branches/fix"), later("switch", "-c", "fix", "FETCH_HEAD")
later.commit({"b": "b\nc\n"}), later.push("fix")
cli("submit", "fix")
verdict(tree(ada) == {"a": "a\n", "b": "b\nc\n"}, tree(ada))
