# `--mine` has the file that is in the way of one that follows a move

Area: Watches and history

**Found by** a tester of the last fixes. Bob's new file was held, as Cy had moved its directory. Cy had a file at the path that it was offered, and Cy's list lacked that conflict.

**Cause.** The node looked for the author's files at the held edit's own path. The client works out the other path afterwards, from labels that a view does not have.

**Fix.** If a held name's directory is gone, the node also looks wherever the files that were in it have gone.
That errs to one side. If Bob knew of the move and meant the old directory, and his change is held for something else, Cy's list has it although it does not name Cy.

**Test.** [`mine-has-the-rival-of-a-followed-file.py`](../checks/bugs/tests/watches/mine-has-the-rival-of-a-followed-file.py).

**Cost.** A list by author also looks at each file that has a held name and has ever been moved or deleted. Not measured.
