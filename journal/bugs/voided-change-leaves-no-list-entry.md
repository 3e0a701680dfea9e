# A change that loses at a heal leaves no list entry

Area: Whole changes

**Found by** a tester of the core. A change was voided at a `regional` heal, and its entry stayed in the changelog.

**Cause.** A node had kept the entry a moment before, by copying it.

**Fix.** If a claim's entry waits in a conflict with work of a group that has been out of reach, the node decides that list only once its sweeps for split changes have ended, or after 20 s.

**Test.** `checks/bugs/tests/whole/voided-change-leaves-no-list-entry.py`.

**Cost.** Such a list is decided about 6 s after a heal, or after a node's start. A bot that keeps the entry sooner still copies it.
