# `--mine` has the file that is in the way of one that follows a move

Area: Watches and history

**Found by** a tester of the last fixes. Bob's new file was held, as Cy had moved its directory. Cy had a file at the path that it was offered, and Cy's list lacked that conflict.

**Cause.** The node looked for the author's files at the held edit's own path. The client works out the other path afterwards, from labels that a view does not have.

**Fix.** If a held name's directory is gone, the node also looks wherever the files that were in it have gone.
That errs to one side. If Bob knew of the move and meant the old directory, and his change is held for something else, Cy's list has it although it does not name Cy.
That is open, with [a script](../../checks/bugs/tests/watches/mine-omits-a-file-that-meant-the-old-directory.py). The client could leave out a held change whose full reading names no edit of the author's.
That was not tried. A wide or crowded change is not read in full for a list, and a conflict too few is the worse fault.

**Test.** [`mine-has-the-rival-of-a-followed-file.py`](../../checks/bugs/tests/watches/mine-has-the-rival-of-a-followed-file.py).

**Cost.** A list by author also looks at each file that has a held name and has ever been moved or deleted. Not measured.
