# Another user's open file

Area: Working copies

Found by a tester of other testers' suspicions and the manual's caveats. A sync replaced a file that another user owned and a program had open. Its
later writes were in no file.

**Cause.** Linux grants the lease that shows a writer only to the file's owner, and the refusal was taken for no writer.

**Fix.** Such a file is moved to `.ogv/replaced` and kept for a week. If its size or time changes, the next command brings it back as `NAME.yours`.
Leaving it instead would have stopped every sync of a copy in which a container writes.

**Cost.** The old files' space for a week, and a `stat` of each in every command.

**Test.** [`sync-spares-anothers-open-file.sh`](../../checks/bugs/tests/copies/sync-spares-anothers-open-file.sh).
