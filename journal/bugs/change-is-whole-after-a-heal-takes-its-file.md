# A change is whole after a heal takes its file

Area: Whole changes

**Found by** a tester of the core. After a `regional` heal, a change stayed split in four ways when its file lost its path or was deleted.

**Cause.** A node looked only at the claimed contenders of that conflict, and wanted a claimed winner that the loser had not seen. But a claim that only edits the file is no contender,
nor is one whose lines were rewritten. And the winner may be a plain new file, or an old one that a `Void` has brought back.

**Fix.** The node goes through the file's history. It voids each firm claim that left the file in the tree under this name, and that the winner had not seen. If one of them gave the name, that goes first, as the rest may then be whole.

**Test.** `checks/bugs/tests/whole/change-is-whole-after-a-heal-takes-its-file.py`.

**Cost.** A read for each such claim, at each sweep. Not measured.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
