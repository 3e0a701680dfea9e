# An older version of a file comes back, and a land reverts a colleague

Area: Working copies

**Found by** testers of working copies, with `git restore --source`, a checkout that converts line ends, and `cp -al`. A stale buffer or a backup does the same with no Git at all.

**Cause.** A land takes whatever differs from the index for the user's edit. [The guard](git-switch-back-reverts-nothing-in-silence.md) knew only what Git's `HEAD` and index stood for. And the index was appended to in place, so linked copies had one between them.

**Fix.** Every sync notes the hashes that it replaces, and their texts stay in `bases`. A changed file is compared with those, whatever put it there. A file in `.ogv` that has a second link is replaced, and never written in place.

| Option | Why not |
|---|---|
| Only copies that have Git | It misses editors, backups, and agents that write a whole file from an old reading |
| Refuse only a file with an old time, or one that takes back two places | A stale buffer has a new time, and a colleague's fix is often one line |
| Refuse any place that is as it was before | It stops each removal of a recent line, even beside others of the same sync that stay |
| Keep 4 texts of each file | The first try. Six syncs that grew one block hid a buffer from before them. |

An edit that keeps some of what each of the last two syncs brought is ordinary, so older texts are not read for it.
The first try also refused three merges of held lines that somebody had decided. Who merges has seen both sides, so a sync that merges held lines does not note the version that it replaces.

Two silent reverts were left, and each needs a version that the file never had. So the sync makes that text, and notes it like any other.

| Scene | Why it passed | What is noted |
|---|---|---|
| A stale save, a sync that merges into it, a land | The file then has some new lines, as an ordinary edit does | The new version, less what the stale one took back |
| Markers, and then a save of the text from before them | A clash noted nothing, though its merger chooses only within the markers | The old version, plus only the changes that clashed |

A file that had only moved the new lines was refused too, which stopped a run of `checks.real_input`. So a file that has all the new lines of one place, anywhere, counts as an edit of the new version.

A version from before the clone is one that the copy never had. A land reads each file's gaps anyway, and those show whether it changes every place of the newest edit. Only then does it fetch the last 16 versions, and note them as a sync would have.
Going by an old time or by an old commit of Git's needs no call, but misses a plain `cp`, and refuses every unpacked update of vendored code. Fetching earlier versions in the clone would make each clone several times as dear.
That [refused sound work](a-version-that-the-copy-never-had.md), so such a version now needs one of those two signs as well.

**Test.** In `checks/bugs/tests/copies/`: `older-version-that-comes-back-reverts-nothing.py`, `older-version-that-a-sync-has-merged-reverts-nothing.py`, `edit-after-git-restore-reverts-nothing-in-silence.py`, `hard-linked-copy-reverts-nothing.py` and `copy-with-linked-data-reverts-nothing.py`.

**Cost.** To take back by hand all that a sync brought to a file gives the same bytes, so that file must be named. Three of about 400 tests with working copies did that, and now name it.
A sync appends 40 bytes for each file, with no flush. `bases` keeps up to 16 more texts of a file that others change.
