# A large edit behind uploads displaces nothing

Area: Whole changes

**Found by** a tester of the core. A rewrite of 200 KB waited 6 s behind uploads, and then displaced an edit that had landed meanwhile.

**Cause.** It was checked before it queued for its turn.

**Fix.** An edit that has waited over 500 ms for its turn, or for its parents, is checked again. To refuse it instead would have sent it to the back of the queue each time.

**Test.** `checks/bugs/tests/whole/large-edit-behind-uploads-displaces-nothing.py`.

**Cost.** A second check after such a wait.
