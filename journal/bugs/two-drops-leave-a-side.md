# Two authors who each drop their own edit leave a side

Area: Decisions

**Found by** a tester who followed up a suspicion. After cuts, each saw their own edit held and dropped it, and the file had neither.

**Cause.** A drop needed nothing, so both applied.

**Fix.** A drop that a person asks for keeps the rival that was shown. One of the two then loses.

**Test.** `checks/bugs/tests/decisions/two-own-drops-leave-a-side.py`.

**Cost.** No calls or format. Latency was not measured.
