# An import that a rule stops splits no change

Area: Backups

**Found by** a tester of backups. An import stopped at a protected path, and left a change half in the tree. It had also saved the later operations of that batch.

**Cause.** Rules were met on the way, and each operation of a batch was judged alone. Holding what is split at such a stop [had failed](stopped-import-splits-no-change.md), as the rest of the bundle may end the clash.

**Fix.** A node first tries the whole bundle against the rules, and saves nothing. So an import that a rule stops has not begun. If a rule is made during an import, nothing after the refused operation is saved, and the import holds what it has split.

**Test.** `checks/bugs/tests/backups/import-stopped-by-a-rule-splits-no-change.py`, `checks/bugs/tests/backups/import-that-a-rule-stops-saves-nothing.py`. `history_stops_at_its_first_protected_path`, in `crates/node/tests/admission/protection.rs`.

**Cost.** A change of the wire. A cluster with rules is sent the bundle twice, unless `--override-rules` is given. A refused import no longer brings what came before the protected change, such as a revocation.
