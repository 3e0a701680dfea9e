# The queue merges an entry of a busy protected list

Area: Branches and review

**Found by** a tester of the fixes to the gate. The gate refused a passing merge whenever another entry had landed during its test.

**Cause.** An entry in a protected file had to name the one above it, even one that came after it was signed.

**Fix.** That holds only for entries stamped before the branch's last review, or for all if the rule has a test. The merge's own cut was not chosen as the bound, as its signer picks that.

**Test.** `checks/bugs/tests/branches/queue-merges-an-entry-of-a-busy-protected-list.py`.

**Cost.** Entries that no reviewer can have seen together go by their stamps, as on main.
