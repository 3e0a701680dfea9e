# Writes stop when every copy is damaged

Area: Backups

**Found by** a tester of storage. With one record damaged on all three seats, writes went on, no backup could be made, and `accept-loss` listed nothing.

**Cause.** Damage counted as a loss only in a group of one holder.

**Fix.** A repair asks every holder. If each answers that it has no sound copy, the pack is lost. A holder that is silent, or has not read its logs yet, leaves the
question open.

**Test.** `checks/bugs/tests/backups/writes-stop-when-every-copy-is-damaged.py`.

**Cost.** A failing repair also calls the holders that were not known to have the pack.
