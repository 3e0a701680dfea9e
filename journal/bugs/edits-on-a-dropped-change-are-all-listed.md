# Edits on a dropped change are all listed

Area: Decisions

Found by a tester of clients. Two held edits in different files were built on one dropped change. They had one conflict id, only one was listed, and a
decision on the other's id dropped it. Each land also said that its path was taken.

**Cause.** They wait under that change's id, which is the same in every file. The client found a change's files by its open attempts, and there were
none.

**Fix.** With no attempt open it goes by the first, so the conflict is shown and decided with all of its files, as it is while the change is held. A
taken path is named only for a new file.

**Test.** `checks/bugs/tests/decisions/edits-on-a-dropped-change-are-all-listed.sh`.

**On the way.** An id for each file was weighed. Ids are in the digests, and would have needed another mapping there.

**Cost.** One more call to read such a conflict.
