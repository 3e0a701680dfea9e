"""An ordinary key makes the tags `master` and `origin/master`, and an export with `--tags` goes to a clone that has such branches.

Wrong: Git looks in refs/tags first (gitrevisions(7)). So both names now mean the tags' commit, `git push origin master` fails,
and `ogv git import --rev master` reports success without Git's new commit.
Right: they are listed under `not_tagged`, as a tag with the exported branch's name is.
CONTROL=1 gives the tags other names.
"""

from single import *

serve()
git(".", "init", "-qb", "master", "origin"), put("origin/a", "a\n")
git("origin", "add", "."), git("origin", "commit", "-qm", "Start"), git(".", "clone", "-q", "origin", "shop")
cli("git", "import", ROOT / "shop")
ogv.connect(key=key("bob")).land(ogv.create("b", "b\n"), message="Add")
for name in "master", "origin/master":
    cli("tag", name + "-1" * CONTROL, who="bob")
exported = cli("git", "export", ROOT / "shop", "--tags")
put("shop/c", "c\n"), git("shop", "add", "c"), git("shop", "commit", "-qm", "New in Git")
imported = run("git", "import", ROOT / "shop", "--rev", "master")
hidden = git("shop", "rev-parse", "origin/master") != git("origin", "rev-parse", "HEAD")
has_it = run("cat", "c").returncode == 0
verdict(has_it and not hidden, f"imported: {has_it}, hidden: {hidden}", exported["tags"], imported.returncode, imported.stdout + imported.stderr)
