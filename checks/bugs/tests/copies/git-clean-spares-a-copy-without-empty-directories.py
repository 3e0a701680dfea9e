"""A working copy has a Git repository of its own, by the manual's recipe. The user removes its empty directories, with
`find . -type d -empty -delete` or by a backup that keeps only files. Then come `ogv status` and `git clean -fdx`.

Wrong: Git deletes `.ogv`. What makes that look like a repository includes two empty directories, and no command makes
those again while `.ogv/.git/HEAD` is there. Right: `ogv status` "makes `git clean -fdx` spare it".
CONTROL=1: no directory is removed.
"""

# Known issue: Once a working copy's empty directories have been removed, `git clean -fdx` deletes `.ogv`, even after `ogv status`. [broken promise]

from single import *

serve()
fill({"a": "a\n"})
w = clone("w")
git(w, "init", "-q")
cli("git", "export", ".", cwd=w), git(w, "reset", "-q", "ogv"), cli("status", cwd=w)
CONTROL or subprocess.run("find . -type d -empty ! -path './.git/*' -delete", shell=True, cwd=w, check=True)
cli("status", cwd=w)
said = git(w, "clean", "-fdx")
verdict(run("status", cwd=w).returncode == 0, f"git clean: {said!r}")
