# A working copy outlives `git clean`

Area: Working copies

With a Git repository in a working copy, `git clean -fdx` deleted `.ogv`, as it does all that Git ignores.

| Option | Outcome |
|---|---|
| Let `clone` adopt a directory | Not built. The cut of the files is lost with `.ogv`, so the next land would revert all that others have done since. |
| Always make `.ogv` look like a repository, which Git spares | Tried by hand: Git then lists it as untracked, and `git add -A` fails. |
| Do that only while the copy has a repository, with a rule in its `info/exclude` | Chosen. It holds from the first command that opens the copy after `git init`. |

A repository around the copy, or a second `-f`, still removes it.

**Test.** [`working-copy-outlives-git-clean.py`](../../checks/bugs/tests/copies/working-copy-outlives-git-clean.py).
