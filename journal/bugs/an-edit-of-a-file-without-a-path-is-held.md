# An edit of a file that waits for its path is held

Area: Clients

Found by a tester of working copies. `land` said `Landed` of an edit to a file that was not in the tree.

**Cause.** The edit applied to its track, and the conflict over the path names only the naming edit.

**Fix.** An applied edit of a file that lacks its path counts as held, and the result has that conflict.

**Test.** `checks/bugs/tests/clients/edit-of-a-file-with-no-path-is-held.sh`.

**Cost.** One more read, in that case only.
