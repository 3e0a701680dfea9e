# Git takes a copy's data under an allow list

Area: Working copies

**Found by** reading the fix for `git stash --all`. This is still open.

**Cause.** Such a `.gitignore` overrules the rule that hides `.ogv`. The link that then keeps `git add -A` out of it does not stop these commands.

**Fix.** None is known. With Git 2.47, none of a link, a `gitdir` file and an empty repository stopped them all.

**Test.** `checks/bugs/tests/copies/git-stash-under-an-allow-list-leaves-the-copys-data-out.py`.

**Cost.** None.
