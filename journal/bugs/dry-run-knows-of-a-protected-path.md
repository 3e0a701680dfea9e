# A dry run knows of protected paths and limits

Area: Branches and review

**Found by** a tester of the gate. It said "Would land", and the land was refused.

**Cause.** Only admission knew the rules.

**Fix.** `Client::refuse_the_forbidden` holds a plan against the rules and the key's limits, in the nodes' words. Every dry run calls it, and so does an undo that holds edits again. It leaves an admin's drops to the nodes.

**Test.** `checks/bugs/tests/branches/dry-run-knows-of-a-protected-path.py`.

**Cost.** A dry run takes up to three more calls.
