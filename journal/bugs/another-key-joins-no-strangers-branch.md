# Another key joins no stranger's branch

Area: Branches and review

**Found by** a tester of clients. After `with_key`, a client whose branch had been merged landed on a new one of that name.

**Cause.** `with_key` chose the branch afresh by its name. It also forgot that a tag, and not its user, had chosen the tree.

**Fix.** `Client::on_tree_of` carries both over.

**Test.** `checks/bugs/tests/branches/another-key-joins-no-strangers-branch.py`.

**Cost.** None.
