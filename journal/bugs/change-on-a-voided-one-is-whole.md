# A change that is built on a voided one is whole

Area: Whole changes

**Found by** a tester of clusters. After a `regional` heal, a change that was built on the loser stayed split.

**Cause.** Nothing looked at published claims whose edits were held behind a voided one.

**Fix.** Those are voided too, and so on down the chain.

**Test.** `checks/bugs/tests/whole/change-on-a-voided-one-is-whole.py`.

**Cost.** As for [the sweep](change-is-whole-after-a-missed-notice.md).

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
