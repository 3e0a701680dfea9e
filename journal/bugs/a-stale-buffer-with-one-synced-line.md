# A stale buffer passes if it has one line that the sync brought

Area: Working copies

**Found by** a tester of connectors, who typed the same import as a colleague, and in another scene deleted `.ogv/bases`.

**Cause.** A text that had any one place of the new version counted as an edit of that. A version whose text was not kept matched nothing.

**Fix.** A text is also old if it takes back at least as many places and lines as it has, where four lines always count as few. That holds only for places that syncs have brought, so that one can still remove one's own last line. Missing texts are fetched, for a file that overwrites its newest edit.

No rule can be exact. The buffer has the very bytes of the new version with the fix removed on purpose. To refuse every place that is taken back would stop the removal of any line that a large sync has brought, for as long as nobody else changes the file.

**Test.** `checks/bugs/tests/copies/stale-buffer-that-has-one-synced-line-reverts-no-other.py`.

**Cost.** To remove one of two small changes that a sync has just brought, one must name the file. Of 6,000 edits from this project's own history, each judged as if a sync had brought the edit before it, 173 would have to be named, and 148 before.
