# A list names each rival of a held change

Area: Watches and history

Found by a tester of clients under faults. Python's list of conflicts left out the later editor of a file whose delete was held, and the file that had
a held path. Reading the conflict by its id named them.

**Cause.** Such rivals are no contenders in the held edit's own file, so finding them takes a whole read. A list made that read only if the change's
first file had no rival.

**Fix.** It is made if any of the change's files is named by it, or has been deleted.

**Test.** `checks/bugs/tests/watches/list-names-each-rival-of-a-held-change.py`.

**On the way.** Nothing failed.

**Cost.** A list reads such a change whole, as it did already for one with no rival. A change of over 64 files is still listed in outline.
