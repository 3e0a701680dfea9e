# Common settings of Git stop a push

Area: Git

**Found by** a tester who went through public reports of Git's bugs. A lease was stale after `git fetch --prune`. `push.followTags` failed for an imported tag, `push.gpgSign=if-asked` for any push, and `-o from=` for a tag with an accent.

**Cause.** The tracking reference was the only record of a lease. The helper listed only the tags of exports, knew no `pushcert`, and did not undo Git's quoting.

**Fix.** The clone keeps its last tips in `.git/ogv-tips`. The helper lists each annotated tag that the cluster has, takes that option, and unquotes by a library.

**Test.** `checks/bugs/tests/git/lease-holds-after-a-fetch-that-prunes.py`, `checks/bugs/tests/git/push-that-follows-tags-sends-none-that-was-imported.py`, `checks/bugs/tests/git/push-that-signs-only-if-asked-goes-through.py`, `checks/bugs/tests/git/release-line-starts-from-a-tag-with-an-accent.py`.

**Cost.** A clone with annotated tags of Git's own reads the cluster's tags in each push.
