"""Git has a tag `main` on an older commit than its branch `main`.
Wrong: `--rev main` says that every commit is in. Right: it is refused, and the whole name that the hint gives works."""

from imported import *

ada = start_from_git({"f": "1\n"})
git("g", "tag", "main"), commit_all({"f": "2\n"}, "Second")
status, said = run("git", "import", "g", "--rev", "main")
status and "refs/heads/main" in said["error"]["hint"] or verdict(False, said)
cli("git", "import", "g", "--rev", "refs/heads/main")
verdict(tree(ada) == {"f": "2\n"}, tree(ada))
