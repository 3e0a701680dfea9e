# Git neither adds nor cleans `.ogv`

Area: Working copies

**Found by** a tester of assumptions. `git add -A` failed under a `.gitignore` with `!*/`, and `git clean -fdx` deleted `.ogv` once empty directories had been removed.

**Cause.** `.ogv` held an empty repository. Any `.gitignore` outranks the rule that hid it, and it was none without its empty directories.

**Fix.** `.ogv/.git` is a link to the copy's own repository. With Git 2.47, `clean` spares that and `add` does not take it for another. Leaving the mark out would have let `clean` delete `.ogv`.

**Test.** `checks/bugs/tests/copies/git-add-works-under-a-list-of-allowed-files.py`, `checks/bugs/tests/copies/git-clean-spares-a-copy-without-empty-directories.py`.

**Cost.** On a disk with no links, `git add` still needs the rule.
