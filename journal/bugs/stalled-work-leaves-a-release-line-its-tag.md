# Stalled work leaves a release line its tag

Area: Branches and review

**Found by** a tester of the promises. Work for a closed branch arrived after a partition, and a release line of the same name then followed main.

**Cause.** A branch had the base of its open work with the lowest number. Admission refuses work for another base, but this work had been admitted before.

**Fix.** The last start gives the base, and work for another base is stuck, so it waits in a conflict. Only a start whose nonce has a count does that, which none of 0.4.0 has: otherwise the tree of a stored tag could change.

**Test.** `checks/bugs/tests/branches/stalled-work-leaves-a-release-line-its-tag.py`, `checks/bugs/tests/branches/release-line-keeps-its-tag-after-a-heal.py`.

**A start of 0.4.0** keeps the old rule of laying. But if that gives its branch another base than the start has, clients refuse to read it or land on it, except at the cut of a tag (`stalled-work-swaps-no-base-of-an-old-start.py`).

**Cost.** Stalled work for the same base still joins a namesake.
