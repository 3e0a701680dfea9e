# A branch that is read at a tag lands nothing on main

Area: Clients

**Found by** a tester of clients. `repo.on("release/1").at("v1").land(..)` landed on main.

**Cause.** A tag chooses the tree that a client reads, and a change goes to the tree that was read.

**Fix.** The client remembers which tree its user chose, and signs no change while a tag has it read another. The refusal says to land without `at`.

**Test.** `checks/bugs/tests/clients/branch-read-at-a-tag-lands-nothing-on-main.py`.

**Cost.** A program that relied on a tag to choose its branch must call `on`.
