# A saved change gets no final error

Area: Whole changes

**Found by** a tester of the clients. `land` raised a final error from its `remake`, and the change turned up later as held.

**Cause.** Any error abandoned the saved claim.

**Fix.** A change that cannot be made again is voided, and reported as held.

**Test.** `checks/bugs/tests/whole/saved-change-gets-no-final-error.py`.

**Cost.** None.
