# `git stash --all` leaves `.ogv` out

Area: Working copies

**Found by** a tester of the fixes. The stash had the files of `.ogv`, and `git stash pop` failed.

**Cause.** [An earlier fix](git-add-works-under-a-list-of-allowed-files.md) made `.ogv/.git` a link. Only `git clean` takes that for another repository, and the other commands walk into it.

**Fix.** It is a `gitdir` file, at which they all stop. The link is used only where the top `.gitignore` overrules the rule that hides `.ogv`, as `git add -A` would add it there. With Git 2.47, none of the link, the file and an empty repository served both cases.

**Test.** `checks/bugs/tests/copies/git-stash-of-all-files-leaves-the-copys-data-out.py`.

**Cost.** Under such a `.gitignore`, `git stash --all` and `git add -f .` still take those files. Elsewhere `git add -f .` adds `.ogv` as an embedded repository, with a warning and without its files.
