# A land took what Git had put back from its index or from another branch

Area: Working copies

**Found by** a tester of the clients' fixes. After `git add` between two syncs and a `git checkout`, or after a `git switch` to an old branch, a land removed a colleague's line.

**Cause.** The guard kept one version of each path for each of Git's last heads. Git can put back any blob that it has ever had. A commit, a land and a sync under one head hid the committed version too.

**Fix.** The record is by blob, and nothing expires. When a sync or a land changes a path, it notes which version the blobs in `HEAD` and in the index stand for. That needs no equal bytes, so filters do not matter.
A file that equals a version on record is refused. A delete, or an edit of an old text, is judged only by what the index and the nearest known commit of `HEAD`'s line stand for.

The first try refused the removal of a line that had just been committed and landed. So a blob that equals the tracked version now stands for no older one.
Two other ways were weighed, and not built. Keeping what any branch has would let one stale branch refuse the delete of every newer file. Keeping every version would grow with each sync, even if Git never saw it.

**Test.** In `checks/bugs/tests/copies/`: `git-switch-back-reverts-nothing-in-silence.py`, `git-checkout-from-the-index-reverts-nothing-in-silence.py`, and `land-tells-gits-steps-back-from-the-users-own.py`, which has ordinary lands too.

**Cost.** A sync or land reads Git's index, and its blobs for the paths that change. The record and its texts grow with the versions that Git has had. A revert by hand to exactly such a version must be named, however old that is.
A file that is edited after `git restore --source`, with a version that neither the index nor `HEAD` has, is left to [the record of all that syncs replace](an-older-version-comes-back.md).
