# A side that has been undone offers no lines

Area: Decisions

**Found by** the simulator. An undone decision was shown in the tree with its lines. Keeping it dropped them.

**Cause.** An edit stays applied after an undo, and its side was shown as it had been made.

**Fix.** Where nothing of an applied side stands, it shows the base. Which edits are in a conflict is hashed, and stays.

**Test.** `checks/bugs/tests/decisions/undone-decision-is-not-shown-in-the-tree.py`.

**Cost.** No calls or format. Latency was not measured.
