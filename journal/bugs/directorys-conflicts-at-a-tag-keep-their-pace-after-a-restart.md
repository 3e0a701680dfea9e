# A directory's conflicts at a tag keep their pace after a restart

Area: Crashes and limits

**Found by** a tester of faults under load. A list of a directory's 1,400 conflicts at a tag from before a restart took a minute, and that of the whole tree a second.

**Cause.** The list asks for each held change again by its id. What narrows that search is only in memory, so each search looked at every file that had been contested since the tag.

**Fix.** Searches at one cut share what they have found in each file (`view/src/conflicts/bygone.rs`). That also serves a cut which is too old for a view's memory of contests. To save that memory instead would have cost a row for each look at a file, and would not have helped there.

**Test.** `checks/bugs/tests/limits/directorys-conflicts-at-a-tag-keep-their-pace-after-a-restart.py`, which now counts looks, and `view/tests/view/finding.rs`.

**Cost.** About 30 bytes for each such file, at eight cuts at most. Each search still goes through the numbers of those files.
