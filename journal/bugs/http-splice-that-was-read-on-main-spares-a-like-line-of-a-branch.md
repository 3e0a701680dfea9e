# A splice that was read on main replaces a like line of a branch

Area: Branches and review

**Found by** a tester of the clients' fixes. A section with the same settings had been added above, and got the splice.

**Cause.** Only the spliced lines and two before them were compared.

**Fix.** All lines up to them are.

**Test.** `checks/bugs/tests/branches/http-splice-that-was-read-on-main-spares-a-like-line-of-a-branch.py`.

**Cost.** None.
