# A renewed key sends its unconfirmed commands

Area: Keys

**Found by** a tester of the operator's tools. After a renewal, an unconfirmed undo was never sent again, and a repeated `tag` or `key new` failed.

**Cause.** What is kept on disk was named for the grant, and a new process has the new one.

**Fix.** It is named for the key. What version 0.2 left under the present grant is still found.

**Test.** `checks/bugs/tests/keys/renewed-key-sends-its-unconfirmed-undo.py`.

**Cost.** After the upgrade, `decide` has forgotten what it last showed, once.
