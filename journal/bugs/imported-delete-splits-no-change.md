# An imported delete splits no change

Area: Git

**Found by** a tester of the Git connector. A delete from Git crossed a change to two files between regions, and half of the change stayed in the tree.

**Cause.** A claim is saved and then looks. An import's delete was checked and then saved, so each could miss the other.

**Fix.** The node that has saved such a delete looks too, so one of the two sees the other. If the file has work that the delete has not seen, the node holds the delete.

**What was weighed.** Claiming only the deletes would split each of Git's own commits for a moment. Claiming the whole commit would make it firm, so that it displaced people's racing edits. Both take round trips for each commit.

**Test.** `checks/bugs/tests/git/imported-delete-splits-no-change.py`.

**Cost.** One more `latest` and a read for each batch with a delete. The change can be split for those round trips, and until a decision if both that node and the importer die in them. That is still open, as `imported-delete-splits-no-change-for-a-moment.py`.
