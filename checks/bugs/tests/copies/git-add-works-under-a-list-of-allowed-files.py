"""A working copy has a Git repository of its own, by the manual's recipe. Its `.gitignore` lists what is allowed, in the
usual way: `*`, `!*/`, `!*.c`. After an `ogv status`, the user runs `git add -A`.

Wrong: Git fails with "'.ogv/' does not have a commit checked out". ogv has made `.ogv` look like a repository, and hides
it by a line in `info/exclude`, but any `.gitignore` outranks that file.
Right: "Git ignores `.ogv`". CONTROL=1: the `.gitignore` has only `*.o`.
"""

# Known issue: In a working copy with its own Git repository, `git add -A` fails on `.ogv/` if `.gitignore` is an allow-list using `!*/`. [broken promise]

from single import *

serve()
fill({"a.c": "a\n", ".gitignore": "*.o\n" if CONTROL else "*\n!*/\n!*.c\n!.gitignore\n"})
w = clone("w")
git(w, "init", "-q")
cli("git", "export", ".", cwd=w), git(w, "reset", "-q", "ogv"), cli("status", cwd=w)
listed = git(w, "status", "--short")
added = subprocess.run(["git", "add", "-A"], cwd=w, capture_output=True, text=True)
verdict(added.returncode == 0 and not listed, f"git status: {listed!r}; git add: {added.stderr!r}")
