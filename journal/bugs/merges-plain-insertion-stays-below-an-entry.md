# A merge's plain insertion stays below an entry

Area: Branches and review

**Found by** a tester of the gate. A merge that was built by hand, with an old stamp, put "allow all" above "deny root".

**Cause.** The gate asked only entries to name the maker above them, but reduction orders every hunk with one gap by its turn.

**Fix.** One function, `makers_above`, tells both the signer and the gate what any edit must name. An edit that the gate itself finds too large for that must have a later stamp instead. That is weaker, as an entry's turn can exceed its stamp.

**Test.** `checks/bugs/tests/branches/merges-plain-insertion-stays-below-an-entry.py`.

**Cost.** A merge of a protected file is signed again if the maker above an insertion changes meanwhile.
