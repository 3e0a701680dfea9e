# A condition holds across a cut

Area: Whole changes

**Found by** a tester who recorded clients under faults. With `regional` placement, two changes with `if_unchanged` landed on the two sides of a cut.

**Cause.** Their looks covered only the groups in reach.

**Fix.** A change with a condition needs a complete look, at the client and at its `Publish`.

**Test.** `checks/bugs/tests/whole/if-unchanged-holds-across-a-cut.py`.

**Cost.** Such changes are not confirmed during a cut.
