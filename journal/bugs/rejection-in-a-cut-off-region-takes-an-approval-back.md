# A rejection in a cut-off region takes an approval back

Area: Branches and review

**Found by** a tester of the gate. After the heal, the rejection read as outdated, and the branch merged.

**Cause.** A key's last word is the one with the highest number, and the rejection took its number from a cut that lacked the approval.

**Fix.** A rejection or a recorded failure takes at least the time in milliseconds as its number. Other acts still count up from what they have seen, so they stay below an objection that is later than any they know. Refusing the rejection was not chosen, as that would leave the approval standing.

**Test.** `checks/bugs/tests/branches/rejection-in-a-cut-off-region-takes-an-approval-back.py`.

**Cost.** Numbers of acts are larger. Two objections on two sides of a partition are ordered by their signers' clocks.
