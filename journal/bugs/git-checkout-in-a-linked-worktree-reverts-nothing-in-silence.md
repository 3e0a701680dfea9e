# A Git repository whose `.git` is a file went unseen

Area: Working copies

**Found by** a tester of the clients. With `--separate-git-dir`, a `git checkout` and a land removed a colleague's line.

**Cause.** [The guard](acting-only-on-what-was-seen.md) looked for `.git/HEAD`. So did the one that keeps `git clean -x` out of `.ogv`.

**Fix.** Both follow a `.git` file, and gitoxide reads `HEAD`.

**Test.** `checks/bugs/tests/copies/git-checkout-in-a-linked-worktree-reverts-nothing-in-silence.py`.

**Cost.** None.
