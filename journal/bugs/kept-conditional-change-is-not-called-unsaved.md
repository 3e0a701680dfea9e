# A conditional change that was kept is not called unsaved

Area: Whole changes

**Found by** a tester who recorded clients under faults. A client stalled, a node voided its `if_unchanged` change, and someone kept that. The client was told `saved: false`, and made the change a second time.

**Cause.** The driver withdrew the claim, and took every withdrawal to mean that nothing had landed.

**Fix.** It reads the outcome first, and reports a change that was kept as any other.

**Test.** `checks/bugs/tests/whole/kept-conditional-change-is-not-called-unsaved.py`.

**Cost.** One more read when a condition fails.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
