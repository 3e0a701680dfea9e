# A refused undo opens no conflict

Area: Undo

**Found by** a tester of the gate. Each refused undo left one more conflict.

**Cause.** What an undo holds again is saved before the undo itself.

**Fix.** `Client::refuse_the_forbidden` holds a plan against the rules and the key's limits, in the nodes' words. Every dry run calls it, and so does an undo that holds edits again. It leaves an admin's drops to the nodes. A rule that is made between that look and the last operation can still leave such a conflict.

**Test.** `checks/bugs/tests/undo/refused-undo-opens-no-conflict.py`.

**Cost.** Such an undo takes up to three more calls.
